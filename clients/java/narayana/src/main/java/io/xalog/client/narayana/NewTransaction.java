package io.xalog.client.narayana;

import com.arjuna.ats.arjuna.common.Uid;
import io.xalog.client.internal.xa.ManagedTransaction;
import java.util.function.Consumer;
import javax.transaction.xa.Xid;

/** A transaction that its thread has begun, but not looked up, as it must to use, suspend or end it. */
record NewTransaction(Uid uid) implements ManagedTransaction {
    /** listener runs on the thread that begins a transaction. The factory is Narayana's only hook in begin(). */
    static void installListener(Consumer<ManagedTransaction> listener) {
        CheckedActions.decorateFactory(factory -> (uid, actionType) -> {
            listener.accept(new NewTransaction(uid));
            return factory.getCheckedAction(uid, actionType);
        });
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
