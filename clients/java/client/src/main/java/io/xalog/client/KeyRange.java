package io.xalog.client;

import com.google.protobuf.ByteString;
import io.xalog.v1.KeySelection;

/** The keys that a range delete or an estimate selects. Immutable. */
public final class KeyRange {
    private final KeySelection selection;

    private KeyRange(KeySelection.Builder selection) {
        this.selection = selection.build();
    }

    /** The keys that start with prefix. A delete refuses an empty one. */
    public static KeyRange ofPrefix(byte[] prefix) {
        return new KeyRange(KeySelection.newBuilder().setPrefix(ByteString.copyFrom(prefix)));
    }

    /** The keys in [startKey, endKey). An empty endKey means no upper bound, which a delete refuses. */
    public static KeyRange of(byte[] startKey, byte[] endKey) {
        return new KeyRange(KeySelection.newBuilder()
                .setStartKey(ByteString.copyFrom(startKey))
                .setEndKey(ByteString.copyFrom(endKey)));
    }

    /** Returns this range with startKey as its lower bound. */
    public KeyRange withStartKey(byte[] startKey) {
        return new KeyRange(selection.toBuilder().setStartKey(ByteString.copyFrom(startKey)));
    }

    public byte[] getStartKey() {
        return selection.getStartKey().toByteArray();
    }

    KeySelection getSelection() {
        return selection;
    }
}
