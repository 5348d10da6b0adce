package io.xalog.client.internal.branch;

import com.google.protobuf.ByteString;
import io.xalog.client.XalogXid;
import io.xalog.client.internal.xa.ManagerAdapter;
import java.util.ArrayList;
import java.util.List;

/**
 * The branches with which one session is associated, and the choice among them for an operation.
 *
 * <p>XA permits one. Narayana, however, suspends a transaction without telling its resources, and no manager
 * tells them of another thread. So under an adapter there is one for each transaction, and an operation runs only in
 * that of the calling thread. A thread without a transaction may be a worker of any that the session has served, so it
 * is accepted only while there has been one.
 */
public final class SessionBranches<B extends XaBranch> {
    /**
     * transaction is null unless an adapter reports it. isWorkerEnlistment is whether enlistingThread was outside it.
     * wasSuspended is whether it had no thread then, as in an application that uses only the Transaction object.
     */
    private record Entry<B>(
            B branch, Object transaction, Thread enlistingThread, boolean isWorkerEnlistment, boolean wasSuspended) {
    }

    private final List<Entry<B>> entries = new ArrayList<>(1);
    /** The associations that TMSUSPEND has ended. */
    private final List<Entry<B>> suspendedEntries = new ArrayList<>(0);
    /** Null before the first enlistment. */
    private ByteString firstGlobalId;
    private boolean isReused;
    /** The XID of a failed enlistment, until the next one succeeds. */
    private XalogXid refusedXid;

    /** Returns a branch whose association forbids one with xid, or null. */
    public synchronized B checkEnlistment(XalogXid xid) {
        // A manager may roll a branch back without ending its associations.
        entries.removeIf(entry -> !entry.branch().isRegistered());
        suspendedEntries.removeIf(entry -> !entry.branch().isRegistered());
        for (Entry<B> entry : entries) {
            Object transaction = findEnlistingTransaction(xid);
            if (transaction == null || entry.transaction() == null || entry.transaction() == transaction) {
                refusedXid = entry.branch().getXid().equals(xid) ? refusedXid : xid;
                return entry.branch();
            }
        }
        return null;
    }

    public synchronized void addBranch(B branch, boolean resumes) {
        refusedXid = null;
        ByteString globalId = branch.getXid().message().getGlobalTransactionId();
        firstGlobalId = firstGlobalId == null ? globalId : firstGlobalId;
        isReused |= !globalId.equals(firstGlobalId);
        ManagerAdapter adapter = ManagerAdapter.findAdapter(branch.getXid());
        Object transaction = adapter == null ? null : adapter.findEnlistingTransaction(branch.getXid());
        boolean isWorkerEnlistment = transaction != null && transaction != adapter.getCurrentTransaction();
        Entry<B> suspendedEntry = removeEntry(suspendedEntries, branch.getXid());
        // Atomikos resumes the association on whichever thread resumes the transaction, which is no new enlistment.
        boolean keepsEntry = resumes && suspendedEntry != null && transaction != null && !isWorkerEnlistment
                && transaction == suspendedEntry.transaction();
        entries.add(keepsEntry ? suspendedEntry : new Entry<>(branch, transaction, Thread.currentThread(),
                isWorkerEnlistment, isWorkerEnlistment && adapter.isSuspended(transaction)));
    }

    /** Returns null if the session is not associated with xid. */
    public synchronized B removeBranch(XalogXid xid, boolean suspends) {
        Entry<B> entry = removeEntry(entries, xid);
        if (entry != null && suspends) {
            suspendedEntries.add(entry);
        }
        return entry == null ? null : entry.branch();
    }

    private Entry<B> removeEntry(List<Entry<B>> candidates, XalogXid xid) {
        for (int index = 0; index < candidates.size(); index++) {
            if (candidates.get(index).branch().getXid().equals(xid)) {
                return candidates.remove(index);
            }
        }
        return null;
    }

    /** Returns the branch for an operation of the calling thread, or null. */
    public synchronized B findCurrentBranch() {
        for (Entry<B> entry : entries) {
            // Narayana reports a failed enlistment only by returning false, so the operation may be for that XID.
            if (refusedXid != null) {
                entry.branch().markRollbackOnly(new IllegalStateException("its session was used after the failed"
                        + " enlistment in XID " + refusedXid + "; create a session for each transaction"));
            }
            if (belongsToCallingThread(entry)) {
                return entry.branch();
            }
        }
        return null;
    }

    private boolean belongsToCallingThread(Entry<B> entry) {
        boolean isEnlistingThread = Thread.currentThread() == entry.enlistingThread();
        ManagerAdapter adapter = ManagerAdapter.findAdapter(entry.branch().getXid());
        if (entry.transaction() == null) {
            return isEnlistingThread || !isReused;
        }
        Object transaction = adapter == null ? null : adapter.getCurrentTransaction();
        boolean isWorker = isEnlistingThread ? entry.isWorkerEnlistment() : !isReused;
        return transaction == entry.transaction() || transaction == null && isWorker && adapter != null
                && (entry.wasSuspended() || !adapter.isSuspended(entry.transaction()));
    }

    private static Object findEnlistingTransaction(XalogXid xid) {
        ManagerAdapter adapter = ManagerAdapter.findAdapter(xid);
        return adapter == null ? null : adapter.findEnlistingTransaction(xid);
    }
}
