package io.xalog.records;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.apple.foundationdb.tuple.ByteArrayUtil;
import com.apple.foundationdb.tuple.Tuple;
import com.google.common.primitives.Bytes;
import java.util.Arrays;

/** The keyspace's name, a slash and a packed tuple. A keyspace is a table, or TABLE.INDEX. */
record Key(String keyspace, byte[] bytes) {
    static final int MAX_SIZE = 1024;

    static Key create(String keyspace, Tuple tuple) {
        byte[] bytes = tuple.pack((keyspace + "/").getBytes(UTF_8));
        checkArgument(bytes.length <= MAX_SIZE, "%s: a key has %s bytes; expected at most %s",
                keyspace, bytes.length, MAX_SIZE);
        return new Key(keyspace, bytes);
    }

    Tuple decodeTuple() {
        return Tuple.fromBytes(bytes, keyspace.length() + 1, bytes.length - keyspace.length() - 1);
    }

    Key getSuccessor() {
        return new Key(keyspace, Arrays.copyOf(bytes, bytes.length + 1));
    }

    /** The key after all whose tuple starts with this one's. No element starts with 0xff. */
    Key getPrefixEnd() {
        return new Key(keyspace, Bytes.concat(bytes, new byte[] {(byte) 0xff}));
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Key key && Arrays.equals(bytes, key.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    /** ASCII without control characters, because IDs may come from users and end up in logs. */
    @Override
    public String toString() {
        try {
            return keyspace + "/" + ByteArrayUtil.printable(decodeTuple().toString().getBytes(UTF_8));
        } catch (RuntimeException notATuple) {
            return ByteArrayUtil.printable(bytes);
        }
    }
}
