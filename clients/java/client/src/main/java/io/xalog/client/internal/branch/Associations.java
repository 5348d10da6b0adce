package io.xalog.client.internal.branch;

/** Counts the sessions that are working in one branch, and those that have suspended their work in it. */
public final class Associations {
    /** The session that starts a branch is associated with it. */
    private int activeCount = 1;
    private int suspendedCount;

    public synchronized void addActive() {
        activeCount++;
    }

    public synchronized void removeActive(boolean suspends) {
        activeCount--;
        suspendedCount += suspends ? 1 : 0;
    }

    /** Returns false if there is no suspended association. */
    public synchronized boolean removeSuspended(boolean resumes) {
        if (suspendedCount == 0) {
            return false;
        }
        suspendedCount--;
        activeCount += resumes ? 1 : 0;
        return true;
    }

    public synchronized boolean isEmpty() {
        return activeCount == 0 && suspendedCount == 0;
    }
}
