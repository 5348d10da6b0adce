package io.xalog.client.atomikos;

import com.atomikos.datasource.xa.XATransactionalResource;
import io.xalog.client.XalogClient;
import javax.transaction.xa.XAResource;

/**
 * Describes one node to Atomikos, which enlists and recovers only resources that it knows. Pass it to
 * {@code Configuration.addResource} before the transaction manager starts.
 */
public final class AtomikosResource extends XATransactionalResource {
    private final XalogClient client;

    /** uniqueName has at most 45 bytes and must stay the same across restarts. */
    public AtomikosResource(String uniqueName, XalogClient client) {
        super(uniqueName);
        this.client = client;
    }

    @Override
    protected XAResource refreshXAConnection() {
        return client.createSession().getXAResource();
    }
}
