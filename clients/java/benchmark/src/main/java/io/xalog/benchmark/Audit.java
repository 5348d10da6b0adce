package io.xalog.benchmark;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongPredicate;
import javax.transaction.xa.XAResource;

/** Compares every row with what the load generators were told. Throws IllegalStateException on a difference. */
final class Audit {
    private final int accountCount;
    /** For each booking, the nodes of its {@link NodeList} on which its row has not been found. */
    private final Map<Long, Long> missingNodes = new ConcurrentHashMap<>();

    Audit(int accountCount) {
        this.accountCount = accountCount;
    }

    /** Checks that the balances and the sailing match the node's booking rows, and that no branch is in doubt. */
    void checkStore(int nodeIndex, Store store) throws Exception {
        int inDoubtCount = store.openRecoveryResource().recover(XAResource.TMSTARTRSCAN).length;
        checkEqual("in-doubt branches on node " + nodeIndex, 0, inDoubtCount);
        long[] differences = new long[accountCount];
        LongAdder foundAccountCount = new LongAdder();
        LongAdder slotCount = new LongAdder();
        store.scanRows((key, value) -> {
            if (Arrays.equals(key, BranchWork.SAILING_KEY)) {
                slotCount.add(ByteBuffer.wrap(value).getLong());
                return;
            }
            checkEqual("value size", BranchWork.VALUE_SIZE, value.length);
            int account = BranchWork.parseAccountKey(key);
            if (account >= 0) {
                differences[account] += ByteBuffer.wrap(value).getLong();
                foundAccountCount.increment();
            } else {
                BranchWork work = BranchWork.parseBookingRow(key, value);
                differences[work.firstAccount()] += work.amount();
                differences[work.secondAccount()] -= work.amount();
                slotCount.add(work.takesSlot() ? 1 : 0);
                long node = NodeList.selectNode(work.nodeList(), nodeIndex);
                checkEqual("rows of another store's booking", 0, node == 0 ? 1 : 0);
                missingNodes.compute(work.bookingId(), (id, list) -> (list == null ? work.nodeList() : list) ^ node);
            }
        });
        checkEqual("accounts on node " + nodeIndex, accountCount, foundAccountCount.sum());
        checkEqual("wrong balances on node " + nodeIndex, 0,
                Arrays.stream(differences).filter(difference -> difference != 0).count());
        checkEqual("free and booked slots on node " + nodeIndex, BranchWork.SAILING_CAPACITY, slotCount.sum());
    }

    /** Checks that exactly the acknowledged bookings exist, each on all of its nodes. Unreported ones may exist too. */
    void checkBookings(long commitCount, long commitHash, LongPredicate isUnreported) {
        checkEqual("split bookings", 0, missingNodes.values().stream().filter(mask -> mask != 0).count());
        long[] ids = missingNodes.keySet().stream().mapToLong(id -> id).filter(isUnreported.negate()).toArray();
        checkEqual("bookings", commitCount, ids.length);
        checkEqual("hash of the booking IDs", commitHash, Arrays.stream(ids).map(BranchWork::hashBookingId).sum());
    }

    private static void checkEqual(String name, long expected, long actual) {
        if (expected != actual) {
            throw new IllegalStateException("audit failed: " + name + ": expected " + expected + ", found " + actual);
        }
    }
}
