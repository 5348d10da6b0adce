package io.xalog.benchmark;

import io.xalog.client.KeyValueReader;
import io.xalog.client.LocalTransaction;
import io.xalog.client.Operations;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogException;
import io.xalog.client.XalogSession;
import io.xalog.client.narayana.NarayanaRecoveryHelper;
import io.xalog.v1.Operation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import javax.transaction.xa.XAResource;

/** Three round trips a branch (operations, prepare, commit), or two with deferred locking. */
final class XalogStore implements Store {
    private static final int SCAN_PAGE_SIZE = 10_000;

    private final XalogClient client;

    XalogStore(String endpoint, boolean usesDeferredLocking) {
        client = XalogClient.newBuilder(endpoint).setDeferredLocking(usesDeferredLocking).build();
    }

    @Override
    public Session openSession() {
        XalogSession session = client.createSession();
        return new Session() {
            @Override
            public XAResource getXAResource() {
                return session.getXAResource();
            }

            @Override
            public boolean runBranch(BranchWork work) {
                List<Operation> operations = new ArrayList<>(List.of(
                        Operations.add(BranchWork.createAccountKey(work.firstAccount()), -work.amount()),
                        Operations.add(BranchWork.createAccountKey(work.secondAccount()), work.amount()),
                        Operations.put(work.createBookingKey(), work.createBookingValue())));
                if (work.takesSlot()) {
                    operations.add(Operations.increment(BranchWork.SAILING_KEY, -1, 0));
                }
                try {
                    session.submit(operations.toArray(new Operation[0]));
                    return true;
                } catch (XalogException exception) {
                    if (!exception.isRetryable()) {
                        throw exception;
                    }
                    return false;
                }
            }
        };
    }

    @Override
    public void registerRecovery() {
        NarayanaRecoveryHelper.registerClients(client);
    }

    @Override
    public void createSchema() {
        if (!client.scan(new byte[0], new byte[0], 1).isEmpty()) {
            throw new IllegalStateException(client + " has rows, but the benchmark needs an empty store");
        }
    }

    @Override
    public void insertRows(List<KeyValueReader.Row> rows) {
        try (LocalTransaction transaction = client.beginTransaction()) {
            rows.forEach(row -> transaction.put(row.key(), row.value()));
            transaction.commit();
        }
    }

    @Override
    public void finishPreload() {
    }

    @Override
    public void scanRows(BiConsumer<byte[], byte[]> visitor) {
        byte[] startKey = new byte[0];
        while (true) {
            List<KeyValueReader.Row> rows = client.scan(startKey, new byte[0], SCAN_PAGE_SIZE);
            if (rows.isEmpty()) {
                return;
            }
            rows.forEach(row -> visitor.accept(row.key(), row.value()));
            byte[] lastKey = rows.get(rows.size() - 1).key();
            startKey = Arrays.copyOf(lastKey, lastKey.length + 1);
        }
    }

    @Override
    public void close() {
        client.close();
    }
}
