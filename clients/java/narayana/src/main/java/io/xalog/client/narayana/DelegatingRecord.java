package io.xalog.client.narayana;

import com.arjuna.ats.arjuna.common.Uid;
import com.arjuna.ats.arjuna.state.OutputObjectState;
import com.arjuna.ats.internal.jta.resources.arjunacore.XAResourceRecord;
import java.util.List;
import java.util.function.IntSupplier;

/** Stands for a prepared branch in the lists of a running transaction, and replaces its commit. */
final class DelegatingRecord extends XAResourceRecord {
    private final XAResourceRecord delegate;
    private final IntSupplier commit;

    /** commit returns a TwoPhaseOutcome. */
    DelegatingRecord(XAResourceRecord delegate, IntSupplier commit) {
        this.delegate = delegate;
        this.commit = commit;
    }

    @Override
    public int topLevelCommit() {
        return commit.getAsInt();
    }

    @Override
    public int topLevelAbort() {
        return delegate.topLevelAbort();
    }

    @Override
    public boolean forgetHeuristic() {
        return delegate.forgetHeuristic();
    }

    @Override
    public boolean save_state(OutputObjectState state, int objectType) {
        return delegate.save_state(state, objectType);
    }

    @Override
    public void getDeferredThrowables(List<Throwable> failures) {
        delegate.getDeferredThrowables(failures);
    }

    @Override
    public Uid order() {
        return delegate.order();
    }

    @Override
    public Object value() {
        return delegate.value();
    }

    @Override
    public String toString() {
        return delegate.toString();
    }
}
