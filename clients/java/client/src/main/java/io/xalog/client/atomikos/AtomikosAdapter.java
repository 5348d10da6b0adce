package io.xalog.client.atomikos;

import com.atomikos.datasource.xa.XID;
import com.atomikos.icatch.config.Configuration;
import com.atomikos.recovery.LogReadException;
import io.xalog.client.ManagerAdapter;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.transaction.xa.Xid;

/** Gives the client access to the log of one run of Atomikos. */
final class AtomikosAdapter extends ManagerAdapter {
    /** "ATOM" in ASCII. */
    private static final int FORMAT_ID = 0x41544f4d;

    /** The name, 13 digits of time and 5 of a counter. The length tells booking-1 from booking-10. */
    private final Pattern transactionIdPattern =
            Pattern.compile(Pattern.quote(Configuration.getConfigProperties().getTmUniqueName()) + "\\d{18}");
    private volatile Set<String> earlierTransactionIds;

    AtomikosAdapter() {
        super(FORMAT_ID, AtomikosSettings.resolveFile(".id"));
        installAdapter();
    }

    void close() {
        uninstallAdapter();
    }

    /** Copies the log's IDs, because a shutdown makes the log itself appear empty. */
    void loadEarlierTransactions() {
        try {
            earlierTransactionIds = Configuration.getRecoveryLog().getPendingTransactionRecords().stream()
                    .map(record -> record.id)
                    .collect(Collectors.toSet());
        } catch (LogReadException exception) {
            throw new IllegalStateException("cannot read Atomikos's log", exception);
        }
    }

    boolean wasLoggedEarlier(String transactionId) {
        return earlierTransactionIds.contains(transactionId);
    }

    @Override
    protected boolean isOrphan(Xid xid) {
        return !wasLoggedEarlier(getTransactionId(xid));
    }

    @Override
    protected boolean acceptsUnmarkedBranch(Xid xid) {
        return xid.getFormatId() == FORMAT_ID && transactionIdPattern.matcher(getTransactionId(xid)).matches();
    }

    @Override
    protected Object getCurrentTransaction() {
        return null;
    }

    private static String getTransactionId(Xid xid) {
        return new XID(xid).getGlobalTransactionIdAsString();
    }
}
