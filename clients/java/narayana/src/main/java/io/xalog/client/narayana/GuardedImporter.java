package io.xalog.client.narayana;

import com.arjuna.ats.internal.jta.transaction.arjunacore.jca.SubordinateXidImple;
import com.arjuna.ats.internal.jta.transaction.arjunacore.jca.SubordinationManager;
import com.arjuna.ats.internal.jta.transaction.arjunacore.jca.TransactionImporterImple;
import com.arjuna.ats.internal.jta.transaction.arjunacore.subordinate.jca.TransactionImple;
import com.arjuna.ats.jta.xa.XidImple;
import io.xalog.client.jdbc.SupportedResources;
import jakarta.transaction.RollbackException;
import jakarta.transaction.SystemException;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;
import org.jboss.tm.TransactionImportResult;

/** Imports transactions that refuse an unsupported resource at its enlistment, before its first statement. */
final class GuardedImporter extends TransactionImporterImple {
    private final Map<Xid, AtomicReference<TransactionImple>> transactions;
    private final Method xidConverter;

    static final class ImportedTransaction extends TransactionImple {
        private ImportedTransaction(int timeoutSeconds, Xid xid) {
            super(timeoutSeconds, xid);
        }

        @Override
        public boolean enlistResource(XAResource resource, Object[] parameters)
                throws RollbackException, SystemException {
            checkResource(resource, parameters);
            return super.enlistResource(resource, parameters);
        }

        /** Throws IllegalStateException, after which the transaction cannot commit without the refused resource. */
        void checkResource(XAResource resource, Object[] parameters) {
            if (resource == null) {
                return;
            }
            List<XAResource> resources = new ArrayList<>(List.of(resource));
            getResources().forEach((other, info) -> resources.add(other));
            try {
                EnlistmentCheck.checkEnlistment(resource, parameters);
                SupportedResources.checkImportedTransaction(resources);
                SupportedResources.checkTransaction(resources, EnlistmentCheck.SUPPORTED_POOL);
            } catch (IllegalStateException refusal) {
                _theTransaction.preventCommit();
                throw refusal;
            }
        }
    }

    @SuppressWarnings("unchecked")
    private GuardedImporter() {
        transactions = (Map<Xid, AtomicReference<TransactionImple>>)
                NarayanaFields.findField(TransactionImporterImple.class, "_transactions").get();
        try {
            xidConverter = TransactionImporterImple.class.getDeclaredMethod("convertXid", Xid.class);
            xidConverter.setAccessible(true);
        } catch (NoSuchMethodException exception) {
            throw new IllegalStateException("cannot access convertXid of the importer; use Narayana 7.3", exception);
        }
    }

    /** Narayana has no setting for its importer. */
    static void installImporter() {
        VarHandle field = NarayanaFields.findField(SubordinationManager.class, "transactionImporter");
        Object importer = field.get();
        if (SubordinationManager.getTxType() != SubordinationManager.TxType.JTS
                && (importer == null || importer.getClass() == TransactionImporterImple.class)) {
            field.setVolatile(new GuardedImporter());
        }
    }

    /** The superclass creates a transaction only if its table has none for xid. */
    @Override
    public TransactionImportResult importRemoteTransaction(Xid xid, int timeoutSeconds) throws XAException {
        AtomicBoolean isNew = new AtomicBoolean();
        if (xid != null) {
            transactions.computeIfAbsent(new SubordinateXidImple(convertToKey(xid)), key -> {
                isNew.set(true);
                return new AtomicReference<>(new ImportedTransaction(timeoutSeconds, xid));
            });
        }
        TransactionImportResult result = super.importRemoteTransaction(xid, timeoutSeconds);
        return isNew.get() ? new TransactionImportResult(result.getTransaction(), true) : result;
    }

    private XidImple convertToKey(Xid xid) {
        try {
            return (XidImple) xidConverter.invoke(this, xid);
        } catch (ReflectiveOperationException exception) {
            throw new IllegalStateException("cannot convert the imported XID " + xid, exception);
        }
    }
}
