package io.xalog.client;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.v1.ByteRange;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.FieldOperation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** KEY is a sailing: 8 bytes of free slots, and then a tariff. */
class FieldUpdateTest extends FleetFixture {
    private static final byte[] TARIFF = encode("tariff");
    private static final ByteRange SLOTS_RANGE = Fields.range(0, Long.BYTES);
    private static final ByteRange TARIFF_RANGE = Fields.range(Long.BYTES, TARIFF.length);
    private static final FieldOperation TARIFF_CHECK = Fields.check(Long.BYTES, TARIFF);

    private static byte[] encodeSailing(long slotCount) {
        return ByteBuffer.allocate(Long.BYTES + TARIFF.length).putLong(slotCount).put(TARIFF).array();
    }

    @BeforeEach
    void insertSailings() {
        for (XalogClient observer : observers) {
            try (LocalTransaction transaction = observer.beginTransaction()) {
                transaction.put(KEY, encodeSailing(10));
                transaction.commit();
            }
        }
    }

    private void prepareBooking(XalogXid bookingXid, long slotCount) throws XAException {
        runBranch(bookingXid, branch -> branch.update(KEY, TARIFF_CHECK, Fields.add(0, -slotCount, 0)));
        assertEquals(XAResource.XA_OK, resource.prepare(bookingXid));
    }

    @Test
    void branchesInDoubtShareTheRowWithEachOtherAndWithRangedReads() throws Exception {
        XalogXid otherXid = createXid();
        prepareBooking(xid, 3);
        prepareBooking(otherXid, 4);
        assertArrayEquals(TARIFF, client.getRanges(KEY, TARIFF_RANGE));
        assertArrayEquals(TARIFF, client.getCommittedRanges(KEY, TARIFF_RANGE));
        assertError(ErrorCode.ERROR_CODE_LOCK_CONFLICT, () -> client.getRanges(KEY, SLOTS_RANGE));
        assertError(ErrorCode.ERROR_CODE_LOCK_CONFLICT, () -> client.get(KEY));
        resource.commit(otherXid, false);
        resource.rollback(xid);
        assertArrayEquals(encodeSailing(6), client.get(KEY));
    }

    @Test
    void readsSeeABufferedUpdate() {
        commitLocally(transaction -> {
            transaction.update(KEY, Fields.add(0, -1));
            assertEquals(9, ByteBuffer.wrap(transaction.getCommittedRanges(KEY, SLOTS_RANGE)).getLong());
            transaction.update(KEY, Fields.add(0, -1));
            assertEquals(8, ByteBuffer.wrap(transaction.getRanges(KEY, SLOTS_RANGE)).getLong());
            transaction.update(KEY, Fields.add(0, 5, 0, 13));
            assertArrayEquals(encodeSailing(13), transaction.get(KEY));
        });
        assertArrayEquals(encodeSailing(13), client.get(KEY));
    }

    @Test
    void transactionOfUpdatesAloneCommitsOnBothStores() throws Exception {
        useFleet(Duration.ofMinutes(1));
        runWork(xid, (first, second) -> {
            first.update(KEY, Fields.add(0, -2, 0));
            second.update(KEY, Fields.add(0, -2, 0));
        });
        resource.commit(xid, true);
        assertFinalValue(encodeSailing(8));
    }

    @Test
    void onlyAnUpdateWithAnAddIsAWrite() throws Exception {
        runBranch(xid, branch -> branch.execute(Operations.update(KEY, TARIFF_CHECK)));
        assertEquals(XAResource.XA_RDONLY, resource.prepare(xid));
        commitLocally(transaction -> {
            transaction.update(KEY, Fields.add(0, 1));
            assertTrue(transaction.getBranch().hasWrites());
        });
    }

    @Test
    void commitNamesTheFailedField() {
        for (FieldOperation field : List.of(Fields.add(0, -11, 0), Fields.add(0, 1, 0, 10), Fields.add(100, 1),
                Fields.check(Long.BYTES, VALUE))) {
            try (LocalTransaction transaction = client.beginTransaction()) {
                transaction.update(KEY, TARIFF_CHECK, field);
                ConditionFailedException failure = assertThrows(ConditionFailedException.class, transaction::commit);
                assertArrayEquals(KEY, failure.getKey());
                assertEquals(OptionalInt.of(1), failure.findFieldIndex());
            }
        }
        assertArrayEquals(encodeSailing(10), client.get(KEY));
    }

    @Test
    void rangedGetConcatenatesAndNamesARangeBeyondTheValue() {
        assertArrayEquals(encode("ffta"), client.getRanges(KEY, Fields.range(12, 2), Fields.range(8, 2)));
        assertNull(client.getRanges(OTHER_KEY, TARIFF_RANGE));
        ConditionFailedException failure = assertThrows(ConditionFailedException.class,
                () -> client.getRanges(KEY, TARIFF_RANGE, Fields.range(14, 1)));
        assertEquals(OptionalInt.of(1), failure.findFieldIndex());
        assertThrows(IllegalArgumentException.class, () -> client.getRanges(KEY));
        assertThrows(IllegalArgumentException.class, () -> Fields.range(0, 0));
        assertThrows(IllegalArgumentException.class, () -> Fields.add(-1, 1));
    }

    @Test
    void snapshotKeepsItsRanges() {
        try (XalogSnapshot snapshot = client.createSnapshot()) {
            commitLocally(transaction -> transaction.update(KEY, Fields.add(0, -1)));
            assertEquals(10, ByteBuffer.wrap(snapshot.getRanges(KEY, SLOTS_RANGE)).getLong());
        }
    }
}
