package io.xalog.client.narayana;

import com.arjuna.ats.jta.common.JTAEnvironmentBean;
import com.arjuna.ats.jta.common.jtaPropertyManager;
import io.agroal.api.AgroalDataSource;
import io.agroal.api.transaction.TransactionIntegration;
import io.agroal.narayana.NarayanaTransactionIntegration;
import io.xalog.client.jdbc.UnsupportedResources;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.module.ModuleDescriptor.Version;
import java.util.Properties;
import javax.sql.DataSource;

/** Connects an Agroal pool to Narayana. Requires io.agroal:agroal-pool and agroal-narayana on the class path. */
public final class AgroalIntegration {
    /** How refusals name this integration. */
    public static final String SUPPORTED_POOL = EnlistmentCheck.SUPPORTED_POOL;
    private static final Version MIN_VERSION = Version.parse("3.2");
    /** Unlike the manifest, this file survives in a shaded JAR. */
    private static final String VERSION_FILE = "/META-INF/maven/io.agroal/agroal-narayana/pom.properties";

    private AgroalIntegration() {
    }

    /**
     * Returns the transactionIntegration of one pool, which enlists its connections and recovers its database.
     * The pool's close then waits for its running commits and its first recovery scan.
     *
     * @throws IllegalStateException before {@link NarayanaRecoveryHelper#registerClients}, or with an older Agroal
     */
    public static TransactionIntegration createIntegration() {
        if (!NarayanaAdapter.isInstalled()) {
            throw new IllegalStateException("the pool would start Narayana without xalog's decision log; first call"
                    + " NarayanaRecoveryHelper.registerClients or, in Spring, add a XalogNodes parameter to its bean");
        }
        checkVersion();
        JTAEnvironmentBean settings = jtaPropertyManager.getJTAEnvironmentBean();
        return new PoolIntegration(settings.getTransactionManager(), settings.getTransactionSynchronizationRegistry());
    }

    /** Whether source is a pool with such an integration, whose connections are checked when they enlist. */
    public static boolean isIntegratedPool(DataSource source) {
        return source instanceof AgroalDataSource pool && pool.getConfiguration().connectionPoolConfiguration()
                .transactionIntegration() instanceof PoolIntegration;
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
