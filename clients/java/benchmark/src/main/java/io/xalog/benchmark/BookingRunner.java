package io.xalog.benchmark;

import jakarta.transaction.Transaction;
import java.util.List;

/** One thread's access to all stores. */
interface BookingRunner {
    /** Enlists the stores and runs their work. Returns false after a lock timeout or another retryable refusal. */
    boolean runBranches(Transaction transaction, List<BranchWork> booking) throws Exception;
}
