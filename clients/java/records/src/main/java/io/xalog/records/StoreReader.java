package io.xalog.records;

import io.xalog.client.KeyValueReader;
import io.xalog.client.Operations;
import io.xalog.client.Retries;
import io.xalog.client.ScanOption;
import io.xalog.client.XalogSession;
import io.xalog.v1.ByteRange;
import io.xalog.v1.Operation;
import io.xalog.v1.OperationResult;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Reads keys from the stores to which they are routed: either committed values, or under a transaction's locks. */
final class StoreReader {
    private final StoreRouter router;
    private final Function<String, ? extends KeyValueReader> readers;
    /** Null in a transaction, which is retried as a whole. */
    private final Duration retryTimeout;

    record Entry(Key key, byte[] value) {
    }

    private StoreReader(StoreRouter router, Function<String, ? extends KeyValueReader> readers, Duration retryTimeout) {
        this.router = router;
        this.readers = readers;
        this.retryTimeout = retryTimeout;
    }

    static StoreReader createCommitted(StoreRouter router, TransactionSource source, Duration retryTimeout) {
        return new StoreReader(router, source::getClient, retryTimeout);
    }

    static StoreReader createLocking(StoreRouter router, Function<String, XalogSession> sessions) {
        return new StoreReader(router, sessions, null);
    }

    private <R> R callStore(String storeName, Function<KeyValueReader, R> read) {
        KeyValueReader reader = readers.apply(storeName);
        return retryTimeout == null ? read.apply(reader)
                : Retries.callTransaction(retryTimeout, () -> read.apply(reader));
    }

    private String getStoreName(Key key) {
        return router.getStoreName(key.keyspace(), key.bytes());
    }

    /** Returns null for an absent key. */
    byte[] readValue(Key key) {
        return readValues(List.of(key)).get(key);
    }

    byte[] readRanges(Key key, ByteRange... ranges) {
        return callStore(getStoreName(key), reader -> reader.getCommittedRanges(key.bytes(), ranges));
    }

    /** Makes one request to each store, and omits absent keys. In a transaction, the locks are exclusive. */
    Map<Key, byte[]> readValues(List<Key> keys) {
        Function<byte[], Operation> createRead =
                retryTimeout == null ? Operations::getForUpdate : Operations::getCommitted;
        Map<Key, byte[]> values = new HashMap<>();
        keys.stream().collect(Collectors.groupingBy(this::getStoreName)).forEach((storeName, storeKeys) -> {
            Operation[] reads = storeKeys.stream().map(Key::bytes).map(createRead).toArray(Operation[]::new);
            List<OperationResult> results = callStore(storeName, reader -> reader.execute(reads));
            for (int index = 0; index < reads.length; index++) {
                if (results.get(index).hasValue()) {
                    values.put(storeKeys.get(index), results.get(index).getValue().toByteArray());
                }
            }
        });
        return values;
    }

    /** Returns the first entries in [startKey, endKey). Fewer than limit means that the range has no more. */
    List<Entry> scanEntries(Key startKey, Key endKey, int limit) {
        if (Arrays.compareUnsigned(startKey.bytes(), endKey.bytes()) >= 0) {
            return List.of();
        }
        ScanOption[] options = retryTimeout == null ? new ScanOption[0] : new ScanOption[] {ScanOption.READ_COMMITTED};
        return router.listStoreNames(startKey.keyspace(), startKey.bytes(), endKey.bytes()).stream()
                .map(name -> callStore(name, reader -> reader.scan(startKey.bytes(), endKey.bytes(), limit, options)))
                .flatMap(List::stream)
                .sorted(Comparator.comparing(KeyValueReader.Row::key, Arrays::compareUnsigned))
                .limit(limit)
                .map(row -> new Entry(new Key(startKey.keyspace(), row.key()), row.value()))
                .toList();
    }
}
