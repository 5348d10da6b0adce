package io.xalog.records;

import java.util.List;
import java.util.Map;

/**
 * Maps every key of the records to a store. A keyspace is a table, TABLE.INDEX, or TABLE._NAME for the few rows that
 * describe a table. Each key starts with its keyspace and a slash. Nothing assumes that two keys share a store.
 */
public interface StoreRouter {
    String getStoreName(String keyspace, byte[] key);

    /** The stores that may have keys in [startKey, endKey), each once. */
    List<String> listStoreNames(String keyspace, byte[] startKey, byte[] endKey);

    /**
     * Keeps each keyspace on one store. storeNames must have every table and "request", for the records of
     * {@link Records#callOnce}. An index is on its table's store unless storeNames has TABLE.INDEX.
     */
    static StoreRouter fromMap(Schema schema, Map<String, String> storeNames) {
        return new KeyspaceRouter(schema, storeNames);
    }
}
