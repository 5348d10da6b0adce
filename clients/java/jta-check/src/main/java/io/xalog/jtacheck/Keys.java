package io.xalog.jtacheck;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeSet;

/** The keys and values of the workload. */
final class Keys {
    /** Cold registers have the following indexes. */
    static final int REGISTER_COUNT = 2000;
    private static final int COLD_VALUE_SIZE = 4000;
    private static final String REGISTER_INFIX = "/register/";

    private Keys() {
    }

    /** Cold registers, if any, get half of the accesses. The most frequent index gets 8% of the rest. */
    static int chooseRegisterIndex(Random random, int coldRegisterCount) {
        if (coldRegisterCount > 0 && random.nextBoolean()) {
            return REGISTER_COUNT + random.nextInt(coldRegisterCount);
        }
        return (int) (REGISTER_COUNT * Math.pow(random.nextDouble(), 3));
    }

    static String getRegisterKey(int storeIndex, int registerIndex) {
        return "%d%s%08d".formatted(storeIndex, REGISTER_INFIX, registerIndex);
    }

    static boolean isRegister(String key) {
        return key.startsWith(REGISTER_INFIX, key.indexOf('/'));
    }

    /** A cold register is loaded with the initial version before the first booking, and any other is absent. */
    private static boolean isCold(String key) {
        return Integer.parseInt(key.substring(key.lastIndexOf('/') + 1)) >= REGISTER_COUNT;
    }

    static int getStoreIndex(String key) {
        return Integer.parseInt(key.substring(0, key.indexOf('/')));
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

    /** The version and a line feed. In a cold register, bytes that depend on key and version follow. */
    static byte[] encodeVersion(String key, String version) {
        byte[] text = encodeText(version + "\n");
        byte[] value = new byte[isCold(key) ? COLD_VALUE_SIZE : text.length];
        new SplittableRandom((key + version).hashCode()).nextBytes(value);
        return ByteBuffer.wrap(value).put(text).array();
    }

    /** For a value that {@link #encodeVersion} does not produce, returns a version that no attempt has written. */
    static String decodeVersion(String key, byte[] value) {
        if (value == null) {
            return isCold(key) ? "absent" : Attempt.INITIAL_VERSION;
        }
        String version = new String(value, 0, Math.max(0, Bytes.indexOf(value, (byte) '\n')), UTF_8);
        return Arrays.equals(value, encodeVersion(key, version)) ? version : "damaged " + version;
    }

    static long decodeCounter(byte[] value) {
        return value == null ? 0 : ByteBuffer.wrap(value).getLong();
    }
}
