package io.xalog.benchmark;

import io.xalog.client.KeyValueReader;
import io.xalog.client.LocalTransaction;
import io.xalog.client.Operations;
import io.xalog.client.Retries;
import io.xalog.client.XalogClient;
import io.xalog.testing.Certificates;
import io.xalog.v1.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import javax.transaction.xa.XAResource;

final class XalogStore implements Store {
    private static final int SCAN_PAGE_SIZE = 10_000;
    /** A group may change its leader during the preload. */
    private static final Duration INSERT_TIMEOUT = Duration.ofMinutes(1);
    private static final int SCAN_CONCURRENCY = 8;
    private static final int INSERT_BATCH_SIZE = 1000;
    private static final int INSERT_CONCURRENCY = 6;

    private final XalogClient client;

    /** certificates may be null. */
    XalogStore(String endpoint, Certificates certificates, boolean usesDeferredLocking) {
        XalogClient.Builder builder = XalogClient.newBuilder(endpoint).setDeferredLocking(usesDeferredLocking);
        if (certificates != null) {
            builder.setTls(certificates.getCertificateFile(), certificates.getKeyFile(), certificates.getCaFile());
        }
        client = builder.build();
    }

    XalogClient getClient() {
        return client;
    }

    @Override
    public XAResource openRecoveryResource() {
        return client.createSession().getXAResource();
    }

    @Override
    public void createSchema() {
        if (!client.scan(new byte[0], new byte[0], 1).isEmpty()) {
            throw new IllegalStateException(client + " has rows, but the benchmark needs an empty store");
        }
    }

    @Override
    public void insertRows(Iterable<KeyValueReader.Row> rows) throws Exception {
        Iterator<KeyValueReader.Row> iterator = rows.iterator();
        ParallelTasks.runTasks(INSERT_CONCURRENCY, index -> {
            for (Operation[] batch = takeBatch(iterator); batch.length > 0; batch = takeBatch(iterator)) {
                writeBatch(batch);
            }
        });
    }

    private void writeBatch(Operation[] batch) {
        Retries.runTransaction(INSERT_TIMEOUT, () -> {
            try (LocalTransaction transaction = client.beginTransaction()) {
                transaction.submit(batch);
                transaction.commit();
            }
        });
    }

    private synchronized Operation[] takeBatch(Iterator<KeyValueReader.Row> rows) {
        List<Operation> operations = new ArrayList<>();
        while (operations.size() < INSERT_BATCH_SIZE && rows.hasNext()) {
            KeyValueReader.Row row = rows.next();
            operations.add(Operations.put(row.key(), row.value()));
        }
        return operations.toArray(new Operation[0]);
    }

    @Override
    public void finishPreload() {
    }

    @Override
    public void scanRows(BiConsumer<byte[], byte[]> visitor) throws Exception {
        ParallelTasks.runTasks(SCAN_CONCURRENCY,
                index -> scanRange(getRangeBound(index), getRangeBound(index + 1), visitor));
    }

    /** The empty key is no bound. */
    private static byte[] getRangeBound(int index) {
        return index % SCAN_CONCURRENCY == 0 ? new byte[0]
                : new byte[] {BranchWork.ACCOUNT_PREFIX, (byte) (index * (1 << Byte.SIZE) / SCAN_CONCURRENCY)};
    }

    private void scanRange(byte[] firstKey, byte[] endKey, BiConsumer<byte[], byte[]> visitor) {
        byte[] startKey = firstKey;
        while (true) {
            List<KeyValueReader.Row> rows = client.scan(startKey, endKey, SCAN_PAGE_SIZE);
            if (rows.isEmpty()) {
                return;
            }
            synchronized (this) {
                rows.forEach(row -> visitor.accept(row.key(), row.value()));
            }
            byte[] lastKey = rows.get(rows.size() - 1).key();
            startKey = Arrays.copyOf(lastKey, lastKey.length + 1);
        }
    }

    @Override
    public void close() {
        client.close();
    }
}
