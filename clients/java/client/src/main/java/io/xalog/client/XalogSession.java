package io.xalog.client;

import javax.transaction.xa.XAResource;

/**
 * Runs operations in the transaction in which its {@link XAResource} is enlisted. A session holds no
 * connection and needs no closing. It serves one transaction at a time and may be reused for the next.
 */
public final class XalogSession extends KeyValueSession {
    private final XalogXaResource resource;

    XalogSession(XalogClient client) {
        resource = new XalogXaResource(client, null);
    }

    /** The resource to pass to {@code Transaction.enlistResource}. */
    public XAResource getXAResource() {
        return resource;
    }

    @Override
    Branch getBranch() {
        Branch branch = resource.findCurrentBranch();
        if (branch == null) {
            throw new IllegalStateException("the session is not associated with the current transaction: its"
                    + " XAResource is not enlisted, or the transaction is suspended, finished or timed out");
        }
        return branch;
    }
}
