package io.xalog.recordcheck;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Random;
import java.util.TreeSet;

/** The keys and values of the workload. */
final class Keys {
    static final int REGISTER_COUNT = 2000;

    private Keys() {
    }

    /** The most frequent index gets 8% of the accesses. */
    static int chooseRegisterIndex(Random random) {
        return (int) (REGISTER_COUNT * Math.pow(random.nextDouble(), 3));
    }

    static String getRegisterKey(int storeIndex, int registerIndex) {
        return "%d/register/%04d".formatted(storeIndex, registerIndex);
    }

    /** Counts the attempts that have written on exactly the stores in writtenIndexes. */
    static String getCounterKey(int storeIndex, Collection<Integer> writtenIndexes) {
        return getCounterPrefix(storeIndex) + new TreeSet<>(writtenIndexes);
    }

    static String getCounterPrefix(int storeIndex) {
        return storeIndex + "/counter/";
    }

    /** An attempt's ID follows it. */
    static String getRowPrefix(int storeIndex) {
        return storeIndex + "/attempt/";
    }

    static byte[] encodeText(String text) {
        return text.getBytes(UTF_8);
    }

    static String decodeText(byte[] bytes) {
        return new String(bytes, UTF_8);
    }

    static String decodeVersion(byte[] value) {
        return value == null ? Attempt.INITIAL_VERSION : decodeText(value);
    }

    static long decodeCounter(byte[] value) {
        return value == null ? 0 : ByteBuffer.wrap(value).getLong();
    }
}
