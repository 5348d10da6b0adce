package io.xalog.client;

import com.google.protobuf.ByteString;
import io.xalog.v1.Add;
import io.xalog.v1.ByteRange;
import io.xalog.v1.Check;
import io.xalog.v1.Delete;
import io.xalog.v1.FieldOperation;
import io.xalog.v1.Get;
import io.xalog.v1.Increment;
import io.xalog.v1.Operation;
import io.xalog.v1.Put;
import io.xalog.v1.Scan;
import io.xalog.v1.Update;
import java.util.List;

/**
 * Builds operations for {@link KeyValueReader#execute} and {@link KeyValueSession#submit}, which run several
 * in one round trip. Each has the meaning of the session's method of the same name, and copies its arrays.
 */
public final class Operations {
    private Operations() {
    }

    public static Operation get(byte[] key) {
        return Operation.newBuilder().setGet(Get.newBuilder().setKey(ByteString.copyFrom(key))).build();
    }

    public static Operation getForUpdate(byte[] key) {
        Get.Builder get = Get.newBuilder().setKey(ByteString.copyFrom(key)).setForUpdate(true);
        return Operation.newBuilder().setGet(get).build();
    }

    public static Operation getCommitted(byte[] key) {
        Get.Builder get = Get.newBuilder().setKey(ByteString.copyFrom(key)).setReadCommitted(true);
        return Operation.newBuilder().setGet(get).build();
    }

    public static Operation getRanges(byte[] key, ByteRange... ranges) {
        return Operation.newBuilder().setGet(buildRangedGet(key, ranges)).build();
    }

    public static Operation getCommittedRanges(byte[] key, ByteRange... ranges) {
        return Operation.newBuilder().setGet(buildRangedGet(key, ranges).setReadCommitted(true)).build();
    }

    public static Operation put(byte[] key, byte[] value) {
        Put.Builder put = Put.newBuilder().setKey(ByteString.copyFrom(key));
        return Operation.newBuilder().setPut(put.setValue(ByteString.copyFrom(value))).build();
    }

    public static Operation delete(byte[] key) {
        return Operation.newBuilder().setDelete(Delete.newBuilder().setKey(ByteString.copyFrom(key))).build();
    }

    public static Operation add(byte[] key, long delta) {
        return Operation.newBuilder().setAdd(buildAdd(key, delta)).build();
    }

    public static Operation add(byte[] key, long delta, long minimum) {
        return Operation.newBuilder().setAdd(buildAdd(key, delta).setMinimum(minimum)).build();
    }

    public static Operation increment(byte[] key, long delta) {
        return Operation.newBuilder().setIncrement(buildIncrement(key, delta)).build();
    }

    public static Operation increment(byte[] key, long delta, long minimum) {
        return Operation.newBuilder().setIncrement(buildIncrement(key, delta).setMinimum(minimum)).build();
    }

    public static Operation increment(byte[] key, long delta, long minimum, long maximum) {
        Increment.Builder increment = buildIncrement(key, delta).setMinimum(minimum).setMaximum(maximum);
        return Operation.newBuilder().setIncrement(increment).build();
    }

    public static Operation update(byte[] key, FieldOperation... fields) {
        Update.Builder update = Update.newBuilder().setKey(ByteString.copyFrom(key)).addAllFields(List.of(fields));
        return Operation.newBuilder().setUpdate(update).build();
    }

    public static Operation check(byte[] key, byte[] expectedValue) {
        Check.Builder check = Check.newBuilder().setKey(ByteString.copyFrom(key));
        if (expectedValue != null) {
            check.setExpectedValue(ByteString.copyFrom(expectedValue));
        }
        return Operation.newBuilder().setCheck(check).build();
    }

    /** One page of a scan. A resume key in the result is the next page's startKey, or its endKey with REVERSE. */
    public static Operation scan(byte[] startKey, byte[] endKey, int limit, ScanOption... options) {
        if (limit < 0) {
            throw new IllegalArgumentException("limit is " + limit + "; expected 0 (no limit) or more");
        }
        Scan.Builder scan = Scan.newBuilder()
                .setStartKey(ByteString.copyFrom(startKey))
                .setLimit(limit)
                .setKeysOnly(List.of(options).contains(ScanOption.KEYS_ONLY))
                .setReverse(List.of(options).contains(ScanOption.REVERSE))
                .setReadCommitted(List.of(options).contains(ScanOption.READ_COMMITTED));
        return Operation.newBuilder().setScan(scan.setEndKey(ByteString.copyFrom(endKey))).build();
    }

    private static Get.Builder buildRangedGet(byte[] key, ByteRange... ranges) {
        // The node would return the whole value.
        if (ranges.length == 0) {
            throw new IllegalArgumentException("ranges is empty; expected at least 1 range");
        }
        return Get.newBuilder().setKey(ByteString.copyFrom(key)).addAllRanges(List.of(ranges));
    }

    private static Increment.Builder buildIncrement(byte[] key, long delta) {
        return Increment.newBuilder().setKey(ByteString.copyFrom(key)).setDelta(delta);
    }

    private static Add.Builder buildAdd(byte[] key, long delta) {
        return Add.newBuilder().setKey(ByteString.copyFrom(key)).setDelta(delta);
    }
}
