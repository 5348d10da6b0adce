package io.xalog.benchmark;

import io.xalog.client.KeyValueReader;
import io.xalog.client.LocalTransaction;
import io.xalog.client.Retries;
import io.xalog.client.XalogClient;
import io.xalog.testing.Certificates;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import javax.transaction.xa.XAResource;

final class XalogStore implements Store {
    private static final int SCAN_PAGE_SIZE = 10_000;
    /** A group may change its leader during the preload. */
    private static final Duration INSERT_TIMEOUT = Duration.ofMinutes(1);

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
    public void insertRows(List<KeyValueReader.Row> rows) throws Exception {
        Retries.runTransaction(INSERT_TIMEOUT, () -> {
            try (LocalTransaction transaction = client.beginTransaction()) {
                rows.forEach(row -> transaction.put(row.key(), row.value()));
                transaction.commit();
            }
        });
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
