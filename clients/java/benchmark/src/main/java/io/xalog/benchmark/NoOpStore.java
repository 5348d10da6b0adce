package io.xalog.benchmark;

import io.xalog.client.KeyValueReader;
import io.xalog.testing.HookResource;
import java.util.function.BiConsumer;
import javax.transaction.xa.XAResource;

/** Votes yes and stores nothing. The manager and its log then set the rate, which no store can exceed. */
final class NoOpStore implements SessionStore, SessionStore.Session {
    private static final class NoOpResource extends HookResource {
        private static final long serialVersionUID = 1L;

        NoOpResource() {
            super(null, null);
        }

        /** Narayana would otherwise join the branches, and commit them in one phase without its log. */
        @Override
        public boolean isSameRM(XAResource other) {
            return other == this;
        }
    }

    private final XAResource resource = new NoOpResource();

    @Override
    public Session openSession() {
        return this;
    }

    @Override
    public XAResource getXAResource() {
        return resource;
    }

    @Override
    public boolean runBranch(BranchWork work) {
        return true;
    }

    @Override
    public void createSchema() {
    }

    @Override
    public void insertRows(Iterable<KeyValueReader.Row> rows) {
    }

    @Override
    public void finishPreload() {
    }

    @Override
    public void scanRows(BiConsumer<byte[], byte[]> visitor) {
    }

    @Override
    public void close() {
    }
}
