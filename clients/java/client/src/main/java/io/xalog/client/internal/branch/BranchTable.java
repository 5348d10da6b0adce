package io.xalog.client.internal.branch;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.xalog.client.XalogXid;
import io.xalog.client.internal.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The XA branches that this JVM has started and not finished, grouped by global transaction.
 *
 * <p>It is shared by all clients, because a session may join a branch that another client of the same node
 * started, and because a read-only vote depends on the transaction's branches on other nodes.
 */
public final class BranchTable {
    /** The lists are never modified after insertion. */
    private static final ConcurrentHashMap<ByteString, List<Branch>> TRANSACTIONS = new ConcurrentHashMap<>();
    private static final int MAX_READ_ONLY_VOTE_COUNT = 10_000;
    /** The open clients whose branches have released their locks before the decision, for the latest transactions. */
    private static final Cache<GlobalId, Set<Store>> READ_ONLY_VOTES =
            CacheBuilder.newBuilder().maximumSize(MAX_READ_ONLY_VOTE_COUNT).build();

    private record GlobalId(int formatId, ByteString globalTransactionId) {
        GlobalId(XalogXid xid) {
            this(xid.getFormatId(), getKey(xid));
        }
    }

    private BranchTable() {
    }

    /** Returns null if there is no such branch. */
    public static Branch findBranch(Store store, XalogXid xid) {
        return findBranch(listBranches(xid), store, xid);
    }

    /** Returns false if the table already has a branch with that XID on that node. */
    public static boolean addBranch(Branch branch) {
        return TRANSACTIONS.merge(getKey(branch.getXid()), List.of(branch), (branches, addition) -> {
            if (findBranch(branches, branch.getStore(), branch.getXid()) != null) {
                return branches;
            }
            List<Branch> result = new ArrayList<>(branches);
            result.add(branch);
            return result;
        }).contains(branch);
    }

    public static void removeBranch(Branch branch) {
        TRANSACTIONS.computeIfPresent(getKey(branch.getXid()), (key, branches) -> {
            List<Branch> result = new ArrayList<>(branches);
            result.remove(branch);
            return result.isEmpty() ? null : result;
        });
    }

    public static void removeBranches(Store store) {
        TRANSACTIONS.values().stream()
                .flatMap(List::stream)
                .filter(branch -> branch.getStore() == store)
                .forEach(BranchTable::removeBranch);
        for (GlobalId id : READ_ONLY_VOTES.asMap().keySet()) {
            READ_ONLY_VOTES.asMap().computeIfPresent(id, (key, voters) -> {
                Set<Store> others = Sets.difference(voters, Set.of(store)).immutableCopy();
                return others.isEmpty() ? null : others;
            });
        }
    }

    /** The branches of the XID's global transaction, in the order of enlistment. */
    public static List<Branch> listBranches(XalogXid xid) {
        return TRANSACTIONS.getOrDefault(getKey(xid), List.of());
    }

    /** The branch and its siblings, in the order of enlistment. Empty if it is in no group. */
    public static List<Branch> listSiblingGroup(Branch branch) {
        return listBranches(branch.getXid()).stream().filter(branch::isInSameGroup).toList();
    }

    /**
     * A read-only vote releases its branch's locks at once. No other branch of the XID's global transaction may then
     * have locks left to acquire. Nor may one write: a snapshot or a restore could have a later transaction that
     * overwrites what was read, and lack this one.
     */
    public static boolean permitsReadOnlyVotes(XalogXid xid) {
        for (Branch branch : listBranches(xid)) {
            if (branch.hasDeferredLocks() || branch.hasWrites()) {
                return false;
            }
        }
        return true;
    }

    static void recordReadOnlyVote(Store store, XalogXid xid) {
        READ_ONLY_VOTES.asMap().merge(
                new GlobalId(xid), Set.of(store), (voters, addition) -> Sets.union(voters, addition).immutableCopy());
    }

    /** Must precede an operation. Siblings on different stores may have equal XIDs. */
    static void checkNoReadOnlyVote(XalogXid xid) {
        Set<Store> voters = READ_ONLY_VOTES.getIfPresent(new GlobalId(xid));
        if (voters != null) {
            throw new IllegalStateException("the transaction of XID " + xid + " has voted read-only on " + voters
                    + " and released its locks, so it can run no further operation; prepare only after all"
                    + " operations, or close those clients before another transaction reuses the XID");
        }
    }

    private static Branch findBranch(List<Branch> branches, Store store, XalogXid xid) {
        for (Branch branch : branches) {
            if (branch.getStore().isSameNode(store) && branch.getXid().equals(xid)) {
                return branch;
            }
        }
        return null;
    }

    private static ByteString getKey(XalogXid xid) {
        return xid.message().getGlobalTransactionId();
    }
}
