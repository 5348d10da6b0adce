package io.xalog.client.managers;

import com.atomikos.finitestates.FSMEnterEvent;
import com.atomikos.finitestates.FSMEnterListener;
import com.atomikos.icatch.config.Configuration;
import com.atomikos.icatch.imp.CoordinatorImp;
import com.atomikos.recovery.TxState;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Delays Atomikos's transition to HEUR_HAZARD, so that its timer repeats the failed commit first. */
final class HazardDelay implements FSMEnterListener {
    /** Listeners run in any order, so xalog's precedes all of these in one of eleven runs. */
    private static final int LISTENER_COUNT = 10;
    /** Exceeds the timer's period of 150 ms. */
    private static final long DELAY_MILLIS = 300;

    static void addToCurrentTransaction() {
        CoordinatorImp coordinator = (CoordinatorImp)
                Configuration.getCompositeTransactionManager().getCompositeTransaction().getCompositeCoordinator();
        for (int index = 0; index < LISTENER_COUNT; index++) {
            coordinator.addFSMEnterListener(new HazardDelay(), TxState.HEUR_HAZARD);
        }
    }

    @Override
    public void preEnter(FSMEnterEvent event) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(DELAY_MILLIS));
    }

    @Override
    public void entered(FSMEnterEvent event) {
    }
}
