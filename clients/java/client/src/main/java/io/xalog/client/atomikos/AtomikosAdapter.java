package io.xalog.client.atomikos;

import com.atomikos.datasource.xa.XID;
import com.atomikos.icatch.CompositeTransaction;
import com.atomikos.icatch.CompositeTransactionManager;
import com.atomikos.icatch.config.Configuration;
import io.xalog.client.ManagedTransaction;
import io.xalog.client.ManagerAdapter;
import java.nio.charset.Charset;
import java.util.Set;
import java.util.regex.Pattern;
import javax.transaction.xa.Xid;

/** Gives the client access to the log of one run of Atomikos. */
final class AtomikosAdapter extends ManagerAdapter {
    /** "ATOM" in ASCII. */
    private static final int FORMAT_ID = 0x41544f4d;

    /** The name, 13 digits of time and 5 of a counter. The length tells booking-1 from booking-10. */
    private final Pattern transactionIdPattern =
            Pattern.compile(Pattern.quote(Configuration.getConfigProperties().getTmUniqueName()) + "\\d{18}");
    private final AtomikosLog log;
    private final Set<String> earlierTransactionIds;

    AtomikosAdapter(AtomikosLog log) {
        super(FORMAT_ID, log.getDecisionLog());
        this.log = log;
        earlierTransactionIds = log.listTransactionIds();
        // Atomikos encodes its XIDs in the default charset.
        log.setRefusalListener(transactionId -> rollBackBranches(transactionId.getBytes(Charset.defaultCharset())));
        installAdapter();
    }

    AtomikosLog getLog() {
        return log;
    }

    void close() {
        uninstallAdapter();
        log.close();
    }

    boolean wasLoggedEarlier(String transactionId) {
        return earlierTransactionIds.contains(transactionId);
    }

    /** An imported log ID may be a copy of another manager's, so the name has to match too. */
    @Override
    protected boolean lacksRecord(Xid xid) {
        return acceptsUnmarkedBranch(xid) && !wasLoggedEarlier(getTransactionId(xid));
    }

    @Override
    protected boolean acceptsUnmarkedBranch(Xid xid) {
        return xid.getFormatId() == FORMAT_ID && transactionIdPattern.matcher(getTransactionId(xid)).matches();
    }

    @Override
    protected CompositeTransaction getCurrentTransaction() {
        CompositeTransactionManager manager = Configuration.getCompositeTransactionManager();
        return manager == null ? null : manager.getCompositeTransaction();
    }

    @Override
    protected ManagedTransaction findManagedTransaction() {
        CompositeTransaction transaction = getCurrentTransaction();
        return transaction == null ? null : new AtomikosTransaction(transaction);
    }

    /** Requires that Atomikos has assembled its components. */
    void observeTransactions() {
        ObservedTransactionManager.installListener(this::reportCurrentTransaction);
    }

    private static String getTransactionId(Xid xid) {
        return new XID(xid).getGlobalTransactionIdAsString();
    }
}
