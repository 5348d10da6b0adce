package io.xalog.jtacheck;

import com.atomikos.icatch.config.Configuration;
import com.atomikos.icatch.jta.UserTransactionManager;
import com.atomikos.jdbc.AtomikosDataSourceBean;
import io.agroal.api.AgroalDataSource;
import io.agroal.api.configuration.supplier.AgroalDataSourceConfigurationSupplier;
import io.xalog.client.XalogClient;
import io.xalog.client.atomikos.AtomikosResource;
import io.xalog.client.narayana.AgroalIntegration;
import io.xalog.client.narayana.NarayanaRecoveryHelper;
import jakarta.transaction.TransactionManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import javax.sql.DataSource;
import org.postgresql.xa.PGXADataSource;

/** The managers and their pools, set up as in docs/java-client.md, with short recovery intervals. */
enum Manager {
    NARAYANA {
        @Override
        Map<String, String> getLogProperties(String name, String logDirectory) {
            return Map.of("CoreEnvironmentBean.nodeIdentifier", name, "JTAEnvironmentBean.xaRecoveryNodes", name,
                    "ObjectStoreEnvironmentBean.objectStoreDir", logDirectory,
                    "RecoveryEnvironmentBean.periodicRecoveryPeriod", "1",
                    "RecoveryEnvironmentBean.recoveryBackoffPeriod", "1",
                    "JTAEnvironmentBean.orphanSafetyInterval", "1000");
        }

        @Override
        TransactionManager startManager(List<XalogClient> clients) {
            NarayanaRecoveryHelper.registerClients(clients.toArray(new XalogClient[0]));
            return com.arjuna.ats.jta.TransactionManager.transactionManager();
        }

        @Override
        DataSource createPool(String jdbcUrl, int maxSize) throws SQLException {
            AgroalDataSourceConfigurationSupplier configuration = new AgroalDataSourceConfigurationSupplier();
            configuration.connectionPoolConfiguration().maxSize(maxSize)
                    .transactionIntegration(AgroalIntegration.createIntegration())
                    .connectionFactoryConfiguration().connectionProviderClass(PGXADataSource.class).jdbcUrl(jdbcUrl);
            return AgroalDataSource.from(configuration);
        }
    },
    ATOMIKOS {
        @Override
        Map<String, String> getLogProperties(String name, String logDirectory) {
            return Map.of("com.atomikos.icatch.tm_unique_name", name + "/",
                    "com.atomikos.icatch.log_base_dir", logDirectory,
                    "com.atomikos.icatch.max_timeout", "5000",
                    "com.atomikos.icatch.recovery_delay", "500");
        }

        @Override
        TransactionManager startManager(List<XalogClient> clients) throws Exception {
            System.setProperty("com.atomikos.icatch.throw_on_heuristic", "true");
            clients.forEach(
                    client -> Configuration.addResource(new AtomikosResource("s" + clients.indexOf(client), client)));
            UserTransactionManager manager = new UserTransactionManager();
            manager.init();
            return manager;
        }

        @Override
        DataSource createPool(String jdbcUrl, int maxSize) throws SQLException {
            PGXADataSource source = new PGXADataSource();
            source.setUrl(jdbcUrl);
            AtomikosDataSourceBean pool = new AtomikosDataSourceBean();
            pool.setUniqueResourceName(Attempt.POSTGRES_PARTICIPANT);
            pool.setXaDataSource(source);
            pool.setMaxPoolSize(maxSize);
            pool.init();
            return pool;
        }
    };

    /** The system properties of a JVM that has a decision log. */
    abstract Map<String, String> getLogProperties(String name, String logDirectory);

    abstract TransactionManager startManager(List<XalogClient> clients) throws Exception;

    abstract DataSource createPool(String jdbcUrl, int maxSize) throws SQLException;
}
