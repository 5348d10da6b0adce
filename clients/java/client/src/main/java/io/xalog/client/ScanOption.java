package io.xalog.client;

/** Changes the order or the locking of a scan. */
public enum ScanOption {
    /** Descending order, from the highest key below endKey. startKey remains the lower bound. */
    REVERSE,
    /** Locks no range, and reads each key as {@link KeyValueReader#getCommitted} does. */
    READ_COMMITTED,
    /** Reads no value. Each row has an empty one. */
    KEYS_ONLY
}
