package io.xalog.client.narayana;

import com.arjuna.ats.arjuna.common.CoordinatorEnvironmentBean;
import com.arjuna.ats.arjuna.common.Uid;
import com.arjuna.ats.arjuna.common.arjPropertyManager;
import com.arjuna.ats.arjuna.coordinator.CheckedActionFactory;
import io.xalog.client.ManagedTransaction;
import java.util.function.Consumer;
import javax.transaction.xa.Xid;

/** A transaction that its thread has begun, but not looked up, as it must to use, suspend or end it. */
record NewTransaction(Uid uid) implements ManagedTransaction {
    /** listener runs on the thread that begins a transaction. The factory is Narayana's only hook in begin(). */
    static void installListener(Consumer<ManagedTransaction> listener) {
        CoordinatorEnvironmentBean settings = arjPropertyManager.getCoordinatorEnvironmentBean();
        CheckedActionFactory factory = settings.getCheckedActionFactory();
        boolean wasOverrideAllowed = settings.isAllowCheckedActionFactoryOverride();
        settings.setAllowCheckedActionFactoryOverride(true);
        settings.setCheckedActionFactory((uid, actionType) -> {
            listener.accept(new NewTransaction(uid));
            return factory.getCheckedAction(uid, actionType);
        });
        settings.setAllowCheckedActionFactoryOverride(wasOverrideAllowed);
    }

    @Override
    public Object getId() {
        return uid;
    }

    @Override
    public Outcome getOutcome() {
        return Outcome.ACTIVE;
    }

    @Override
    public boolean hasMixedOutcome(Exception workFailure) {
        return false;
    }

    @Override
    public boolean hasBranch(Xid xid) {
        return false;
    }
}
