package io.xalog.records;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Implements {@link StoreRouter#fromMap}. */
final class KeyspaceRouter implements StoreRouter {
    private final Map<String, String> storeNames;

    KeyspaceRouter(Schema schema, Map<String, String> storeNames) {
        this.storeNames = Map.copyOf(storeNames);
        Set<String> keyspaces = new TreeSet<>();
        for (Table<?> table : Iterables.concat(schema.tables, List.of(Requests.TABLE))) {
            checkArgument(storeNames.containsKey(table.getName()), "the table %s has no store", table);
            keyspaces.add(table.getName());
            table.indexes.values().forEach(index -> keyspaces.add(index.getName()));
        }
        storeNames.keySet().forEach(keyspace -> checkArgument(keyspaces.contains(keyspace),
                "%s has a store, but the tables and indexes are %s", keyspace, keyspaces));
    }

    @Override
    public String getStoreName(String keyspace, byte[] key) {
        String storeName = storeNames.get(keyspace);
        return storeName != null ? storeName : storeNames.get(keyspace.substring(0, keyspace.indexOf('.')));
    }

    @Override
    public List<String> listStoreNames(String keyspace, byte[] startKey, byte[] endKey) {
        return List.of(getStoreName(keyspace, startKey));
    }
}
