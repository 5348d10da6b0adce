package io.xalog.client.atomikos;

import com.atomikos.icatch.config.Configuration;
import com.atomikos.icatch.imp.TransactionServiceImp;
import com.atomikos.util.UniqueIdMgr;
import java.security.SecureRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Generates IDs that tell the runs apart. Atomikos's own end with the time and a counter, so a wrong clock would put
 * one run's transactions in the range of another. These have the same length, and count up from a random number.
 */
final class TransactionIdGenerator extends UniqueIdMgr {
    /** The digits that follow the manager's name. */
    static final int DIGIT_COUNT = 18;
    /** Atomikos's own numbers stay below this until the year 2255. */
    static final long MIN_NUMBER = 900_000_000_000_000_000L;
    /** Leaves 10^15 numbers for a run. */
    private static final long START_NUMBER_COUNT = 99_000_000_000_000_000L;

    private final String managerName;
    private final AtomicLong nextNumber = new AtomicLong(MIN_NUMBER + new SecureRandom().nextLong(START_NUMBER_COUNT));

    private TransactionIdGenerator(String managerName) {
        super(managerName);
        this.managerName = managerName;
    }

    /** Requires that Atomikos has assembled its components. */
    static void installGenerator() {
        PrivateFields.setField(TransactionServiceImp.class, "tidmgr_", ForcedShutdown.getUnwrappedService(),
                new TransactionIdGenerator(Configuration.getConfigProperties().getTmUniqueName()));
    }

    /** Also for Atomikos's own IDs. */
    static long parseNumber(String transactionId) {
        return Long.parseLong(transactionId.substring(transactionId.length() - DIGIT_COUNT));
    }

    @Override
    public String get() {
        return managerName + nextNumber.getAndIncrement();
    }
}
