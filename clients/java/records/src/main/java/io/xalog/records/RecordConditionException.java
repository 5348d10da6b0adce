package io.xalog.records;

/** A condition of the transaction does not hold, so it has written nothing. If several do not, this is any of them. */
public final class RecordConditionException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    /** With what {@link #getName} then returns. */
    public enum Reason {
        /** TABLE.FIELD: the counter would be below 0 or above its maximum. */
        OUT_OF_BOUNDS,
        /** TABLE.FIELD: the field does not have the required value. */
        FIELD_CHANGED,
        /** TABLE: the row has been changed or deleted since it was read. */
        ROW_CHANGED,
        /** TABLE: there is no row with that ID. */
        ROW_NOT_FOUND,
        /** TABLE or TABLE.INDEX: another row has that ID, or those values of a unique index. */
        DUPLICATE_KEY,
        /** request: the request ID was used for a different request. */
        REQUEST_MISMATCH
    }

    private final Reason reason;
    private final String name;

    RecordConditionException(Reason reason, String name, String description) {
        super(name + ": " + reason + ": " + description);
        this.reason = reason;
        this.name = name;
    }

    static RecordConditionException reportMissingRow(Key key) {
        return new RecordConditionException(Reason.ROW_NOT_FOUND, key.keyspace(), key + " does not exist");
    }

    public Reason getReason() {
        return reason;
    }

    /** The table, field or index, such as sailing.freeTeu. */
    public String getName() {
        return name;
    }
}
