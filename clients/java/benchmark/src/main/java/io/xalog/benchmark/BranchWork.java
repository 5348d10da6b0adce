package io.xalog.benchmark;

import io.xalog.client.KeyValueReader;
import java.nio.ByteBuffer;
import java.util.concurrent.ThreadLocalRandom;

/**
 * One node's part of a booking: it moves amount from one account row to another and inserts a row that
 * describes itself, so that the audit can recompute every balance. firstAccount is less than secondAccount, and
 * nodeList is the booking's {@link NodeList}. With takesSlot it also decrements the sailing's counter.
 */
record BranchWork(long bookingId, long nodeList, int firstAccount, int secondAccount, long amount, boolean takesSlot) {
    static final int VALUE_SIZE = 400;
    static final byte[] SAILING_KEY = {'s'};
    static final long SAILING_CAPACITY = 1L << 40;
    static final byte ACCOUNT_PREFIX = 'a';
    private static final int KEY_SIZE = 24;
    private static final byte BOOKING_PREFIX = 'b';
    /** Odd, so multiplying by it is a permutation, which scatters the hot accounts over the key space. */
    private static final long SCATTER_FACTOR = 0x9e3779b97f4a7c15L;

    static byte[] createAccountKey(int account) {
        ByteBuffer key = ByteBuffer.allocate(KEY_SIZE).put(ACCOUNT_PREFIX);
        return key.putLong(account * SCATTER_FACTOR).putInt(account).array();
    }

    /** Returns -1 for the key of a booking row. */
    static int parseAccountKey(byte[] key) {
        return key[0] == ACCOUNT_PREFIX ? ByteBuffer.wrap(key).getInt(1 + Long.BYTES) : -1;
    }

    /** An incompressible value with the given balance. */
    static byte[] createValue(long balance) {
        byte[] value = new byte[VALUE_SIZE];
        ByteBuffer buffer = ByteBuffer.wrap(value).putLong(balance);
        while (buffer.hasRemaining()) {
            buffer.putLong(ThreadLocalRandom.current().nextLong());
        }
        return value;
    }

    static KeyValueReader.Row createSailingRow(long soldCount) {
        byte[] freeSlots = ByteBuffer.allocate(Long.BYTES).putLong(SAILING_CAPACITY - soldCount).array();
        return new KeyValueReader.Row(SAILING_KEY, freeSlots);
    }

    static BranchWork parseBookingRow(byte[] key, byte[] value) {
        ByteBuffer fields = ByteBuffer.wrap(value);
        return new BranchWork(ByteBuffer.wrap(key).getLong(1), fields.getLong(), fields.getInt(), fields.getInt(),
                fields.getLong(), fields.get() == 1);
    }

    /** The sum of these values identifies a set of bookings. */
    static long hashBookingId(long bookingId) {
        return Long.rotateLeft(bookingId * SCATTER_FACTOR, Integer.SIZE) * SCATTER_FACTOR;
    }

    /** The node of the booking's branch with this index. */
    int getNodeIndex(int branchIndex) {
        return NodeList.getNodeIndex(nodeList, branchIndex);
    }

    byte[] createBookingKey() {
        return ByteBuffer.allocate(KEY_SIZE).put(BOOKING_PREFIX).putLong(bookingId).array();
    }

    byte[] createBookingValue() {
        return ByteBuffer.wrap(createValue(nodeList))
                .position(Long.BYTES)
                .putInt(firstAccount)
                .putInt(secondAccount)
                .putLong(amount)
                .put((byte) (takesSlot ? 1 : 0))
                .array();
    }
}
