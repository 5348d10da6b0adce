package io.xalog.benchmark;

import io.xalog.client.KeyValueReader;
import java.time.Duration;
import java.util.function.BiConsumer;
import javax.transaction.xa.XAResource;

/** One participant. The first 8 bytes of each value are a big-endian balance. */
interface Store {
    Duration LOCK_TIMEOUT = Duration.ofSeconds(1);

    XAResource openRecoveryResource() throws Exception;

    void createSchema() throws Exception;

    void insertRows(Iterable<KeyValueReader.Row> rows) throws Exception;

    /** Completes the background work that the preload caused. */
    void finishPreload() throws Exception;

    void scanRows(BiConsumer<byte[], byte[]> visitor) throws Exception;

    void close() throws Exception;
}
