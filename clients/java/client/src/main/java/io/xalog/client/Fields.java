package io.xalog.client;

import com.google.protobuf.ByteString;
import io.xalog.v1.ByteRange;
import io.xalog.v1.FieldAdd;
import io.xalog.v1.FieldCheck;
import io.xalog.v1.FieldOperation;

/**
 * Builds the arguments of {@link KeyValueSession#update} and {@link KeyValueReader#getRanges}. A field is a byte range
 * of a value.
 */
public final class Fields {
    private Fields() {
    }

    /** Adds delta to the big-endian signed integer in the 8 bytes at offset. Adds at one offset do not conflict. */
    public static FieldOperation add(int offset, long delta) {
        return FieldOperation.newBuilder().setAdd(buildAdd(offset, delta)).build();
    }

    /** Like {@link #add(int, long)}, and keeps the field at minimum or above, whichever transactions commit. */
    public static FieldOperation add(int offset, long delta, long minimum) {
        return FieldOperation.newBuilder().setAdd(buildAdd(offset, delta).setMinimum(minimum)).build();
    }

    /** Like {@link #add(int, long, long)}, and also keeps the field at maximum or below. */
    public static FieldOperation add(int offset, long delta, long minimum, long maximum) {
        FieldAdd.Builder add = buildAdd(offset, delta).setMinimum(minimum).setMaximum(maximum);
        return FieldOperation.newBuilder().setAdd(add).build();
    }

    /** Requires that the bytes at offset equal expectedValue. They keep that value until the transaction ends. */
    public static FieldOperation check(int offset, byte[] expectedValue) {
        FieldCheck.Builder check = FieldCheck.newBuilder()
                .setOffset(checkOffset(offset))
                .setExpectedValue(ByteString.copyFrom(expectedValue));
        return FieldOperation.newBuilder().setCheck(check).build();
    }

    /** The bytes [offset, offset + length) of a value. */
    public static ByteRange range(int offset, int length) {
        if (length < 1) {
            throw new IllegalArgumentException("length is " + length + "; expected 1 or more");
        }
        return ByteRange.newBuilder().setOffset(checkOffset(offset)).setLength(length).build();
    }

    private static FieldAdd.Builder buildAdd(int offset, long delta) {
        return FieldAdd.newBuilder().setOffset(checkOffset(offset)).setDelta(delta);
    }

    /** The node would read a negative offset as an unsigned one, and report a failed condition. */
    private static int checkOffset(int offset) {
        if (offset < 0) {
            throw new IllegalArgumentException("offset is " + offset + "; expected 0 or more");
        }
        return offset;
    }
}
