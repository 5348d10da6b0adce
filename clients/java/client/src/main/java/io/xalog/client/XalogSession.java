package io.xalog.client;

import io.xalog.client.internal.branch.Branch;
import java.util.function.Supplier;
import javax.transaction.xa.XAResource;

/**
 * Runs operations in the transaction in which its {@link XAResource} is enlisted. A session holds no
 * connection and needs no closing. It serves one transaction at a time and may be reused for the next.
 */
public final class XalogSession extends KeyValueSession {
    private final XAResource resource;
    private final Supplier<Branch> branchSupplier;

    XalogSession(XAResource resource, Supplier<Branch> branchSupplier) {
        this.resource = resource;
        this.branchSupplier = branchSupplier;
    }

    /** The resource to pass to {@code Transaction.enlistResource}. The sessions of a {@link FleetSession} share it. */
    public XAResource getXAResource() {
        return resource;
    }

    @Override
    Branch getBranch() {
        return branchSupplier.get();
    }
}
