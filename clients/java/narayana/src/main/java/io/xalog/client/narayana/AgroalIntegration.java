package io.xalog.client.narayana;

import com.arjuna.ats.arjuna.coordinator.BasicAction;
import com.arjuna.ats.arjuna.recovery.RecoveryManager;
import com.arjuna.ats.jta.common.JTAEnvironmentBean;
import com.arjuna.ats.jta.common.jtaPropertyManager;
import com.arjuna.ats.jta.recovery.XAResourceRecoveryHelper;
import io.agroal.api.transaction.TransactionAware;
import io.agroal.api.transaction.TransactionIntegration;
import io.agroal.narayana.NarayanaTransactionIntegration;
import io.xalog.client.jdbc.UnsupportedResources;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.module.ModuleDescriptor.Version;
import java.sql.SQLException;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.locks.Lock;
import java.util.stream.Stream;
import javax.transaction.xa.XAResource;
import org.jboss.tm.XAResourceRecovery;
import org.jboss.tm.XAResourceRecoveryRegistry;

/** Connects an Agroal pool to Narayana. Requires io.agroal:agroal-narayana on the class path. */
public final class AgroalIntegration {
    private static final Version MIN_VERSION = Version.parse("3.2");
    /** Unlike the manifest, this file survives in a shaded JAR. */
    private static final String VERSION_FILE = "/META-INF/maven/io.agroal/agroal-narayana/pom.properties";

    /** Agroal removes its recovery when the pool closes. Removing the helper instead would wait for a running scan. */
    private record PoolRecovery(Set<XAResourceRecovery> recoveries)
            implements XAResourceRecoveryRegistry, XAResourceRecoveryHelper {
        @Override
        public void addXAResourceRecovery(XAResourceRecovery recovery) {
            recoveries.add(recovery);
        }

        @Override
        public void removeXAResourceRecovery(XAResourceRecovery recovery) {
            recoveries.remove(recovery);
        }

        @Override
        public boolean initialise(String parameter) {
            return true;
        }

        @Override
        public XAResource[] getXAResources() {
            return recoveries.stream().map(XAResourceRecovery::getXAResources).flatMap(Stream::of)
                    .toArray(XAResource[]::new);
        }
    }

    private AgroalIntegration() {
    }

    /**
     * Returns the transactionIntegration of one pool, which enlists its connections and recovers its database.
     *
     * @throws IllegalStateException before {@link NarayanaRecoveryHelper#registerClients}, or with an older Agroal
     */
    public static TransactionIntegration createIntegration() {
        if (!NarayanaAdapter.isInstalled()) {
            throw new IllegalStateException("the pool would start Narayana without xalog's decision log; first call"
                    + " NarayanaRecoveryHelper.registerClients or, in Spring, add a XalogNodes parameter to its bean");
        }
        checkVersion();
        NarayanaFields fields = new NarayanaFields();
        PoolRecovery recovery = new PoolRecovery(new CopyOnWriteArraySet<>());
        NarayanaRecoveryHelper.findRecoveryModule(RecoveryManager.manager()).addXAResourceRecoveryHelper(recovery);
        JTAEnvironmentBean settings = jtaPropertyManager.getJTAEnvironmentBean();
        return new NarayanaTransactionIntegration(settings.getTransactionManager(),
                settings.getTransactionSynchronizationRegistry(), null, false, recovery) {
            /** If the status changed between its steps, Agroal would lend the connection to two transactions. */
            @Override
            public void associate(TransactionAware connection, XAResource resource) throws SQLException {
                Optional<Lock> lock = Optional.ofNullable(BasicAction.Current()).map(fields::getStatusLock);
                lock.ifPresent(Lock::lock);
                try {
                    super.associate(connection, resource);
                } finally {
                    lock.ifPresent(Lock::unlock);
                }
            }
        };
    }

    private static void checkVersion() {
        Properties properties = new Properties();
        try (InputStream file = NarayanaTransactionIntegration.class.getResourceAsStream(VERSION_FILE)) {
            if (file != null) {
                properties.load(file);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        String version = properties.getProperty("version");
        if (version != null && Version.parse(version).compareTo(MIN_VERSION) < 0) {
            throw UnsupportedResources.buildRefusal(
                    "Agroal " + version, "a statement after the timeout commits alone", EnlistmentCheck.SUPPORTED_POOL);
        }
    }
}
