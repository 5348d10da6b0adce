package io.xalog.records;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hashing;
import io.xalog.records.RecordConditionException.Reason;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Implements {@link Records#callOnce}: a request's transaction also inserts its result under its ID. */
final class Requests {
    static final String TABLE_NAME = "request";
    static final Table<RequestRecord> TABLE =
            Table.newInternalBuilder(TABLE_NAME, RequestRecord.class, "id").setExpiry("expiry").build();
    private static final int MAX_ID_LENGTH = 256;
    private static final int DIGEST_SIZE = 16;

    private final Database database;
    private final Duration retention;

    record RequestRecord(String id, byte[] digest, byte[] result, Instant expiry) {
    }

    Requests(Database database, Duration retention) {
        this.database = database;
        this.retention = retention;
    }

    <R> R callOnce(String requestId, Record request, Function<RecordTransaction, R> work,
            Function<R, byte[]> encodeResult, BiFunction<Key, byte[], R> decodeResult) {
        checkArgument(!requestId.isEmpty() && requestId.length() <= MAX_ID_LENGTH,
                "requestId has %s characters; expected 1 to %s", requestId.length(), MAX_ID_LENGTH);
        database.checkNoTransaction();
        Key key = TABLE.createKey(requestId);
        byte[] digest = Arrays.copyOf(Hashing.sha256().hashBytes(
                Cbor.encodeCanonically(List.of(request.getClass().getSimpleName(), request))).asBytes(), DIGEST_SIZE);
        try {
            return database.callTransaction(transaction -> {
                R result = work.apply(transaction);
                Instant expiry = Instant.now().plus(retention);
                transaction.insertRow(TABLE, new RequestRecord(requestId, digest, encodeResult.apply(result), expiry));
                return result;
            });
        } catch (RuntimeException failure) {
            // An earlier copy's writes can fail any of this one's conditions first, or make work itself throw.
            RequestRecord stored = readRecord(key, failure);
            if (!Arrays.equals(stored.digest(), digest)) {
                throw new RecordConditionException(
                        Reason.REQUEST_MISMATCH, TABLE_NAME, key + " was used for a different request");
            }
            return decodeResult.apply(key, stored.result());
        }
    }

    /** Throws failure only if no copy has committed. If that is unknown, so is the request's outcome. */
    private RequestRecord readRecord(Key key, RuntimeException failure) {
        Row<RequestRecord> row;
        try {
            row = TABLE.decodeRow(key, database.reader.readValue(key));
        } catch (RuntimeException readFailure) {
            if (readFailure != failure) {
                readFailure.addSuppressed(failure);
            }
            throw readFailure;
        }
        if (row == null) {
            throw failure;
        }
        return row.getValue();
    }
}
