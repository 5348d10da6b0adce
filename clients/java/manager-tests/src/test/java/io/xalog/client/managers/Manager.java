package io.xalog.client.managers;

import com.arjuna.ats.arjuna.recovery.RecoveryManager;
import com.arjuna.ats.internal.jta.recovery.arjunacore.XARecoveryModule;
import com.arjuna.ats.jta.recovery.XAResourceRecoveryHelper;
import com.atomikos.datasource.xa.XATransactionalResource;
import com.atomikos.icatch.config.Configuration;
import com.atomikos.icatch.jta.UserTransactionManager;
import io.xalog.client.XalogClient;
import io.xalog.client.atomikos.AtomikosResource;
import io.xalog.client.log.DecisionLog;
import io.xalog.client.narayana.NarayanaRecoveryHelper;
import io.xalog.testing.HookResource;
import jakarta.transaction.TransactionManager;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.transaction.xa.XAResource;

/** The unmodified transaction managers, with short recovery intervals. Each starts once in a JVM. */
enum Manager {
    NARAYANA {
        @Override
        Map<String, String> getRequiredProperties(String name) {
            return Map.of("CoreEnvironmentBean.nodeIdentifier", name, "JTAEnvironmentBean.xaRecoveryNodes", name);
        }

        @Override
        TransactionManager start(Path logDirectory, List<XalogClient> clients, List<XAResource> others) {
            getRequiredProperties("test").forEach(System::setProperty);
            System.setProperty("ObjectStoreEnvironmentBean.objectStoreDir", logDirectory.toString());
            System.setProperty("CoordinatorEnvironmentBean.transactionStatusManagerEnable", "false");
            System.setProperty("RecoveryEnvironmentBean.periodicRecoveryPeriod", "1");
            System.setProperty("RecoveryEnvironmentBean.recoveryBackoffPeriod", "1");
            System.setProperty("JTAEnvironmentBean.orphanSafetyInterval",
                    System.getProperty("test.orphanSafetyIntervalMillis", "1000"));
            if (!Boolean.getBoolean(OMIT_REGISTRATION_PROPERTY)) {
                NarayanaRecoveryHelper.registerClients(clients.toArray(new XalogClient[0]));
            }
            XARecoveryModule module = XARecoveryModule.getRegisteredXARecoveryModule();
            module.addXAResourceRecoveryHelper(new XAResourceRecoveryHelper() {
                @Override
                public boolean initialise(String parameter) {
                    return true;
                }

                @Override
                public XAResource[] getXAResources() {
                    return others.toArray(new XAResource[0]);
                }
            });
            return com.arjuna.ats.jta.TransactionManager.transactionManager();
        }

        /** Each scan lasts at least the orphanSafetyInterval. */
        @Override
        void runScans() {
            for (int index = 0; index < 4; index++) {
                RecoveryManager.manager().scan();
            }
        }
    },
    ATOMIKOS {
        @Override
        Map<String, String> getRequiredProperties(String name) {
            return Map.of("com.atomikos.icatch.tm_unique_name", name,
                    "com.atomikos.icatch.throw_on_heuristic", "true");
        }

        @Override
        TransactionManager start(Path logDirectory, List<XalogClient> clients, List<XAResource> others)
                throws Exception {
            getRequiredProperties("test/").forEach(System::setProperty);
            Map.of("log_base_dir", logDirectory.toString(),
                    "max_timeout", System.getProperty("test.maxTimeoutMillis", ATOMIKOS_TIMEOUT_MILLIS),
                    "default_jta_timeout", ATOMIKOS_TIMEOUT_MILLIS,
                    "recovery_delay", System.getProperty("test.recoveryDelayMillis", "500"))
                    .forEach((name, value) -> System.setProperty("com.atomikos.icatch." + name, value));
            for (int index = 0; index < clients.size(); index++) {
                Configuration.addResource(new AtomikosResource("xalog" + index, clients.get(index)));
            }
            XAResource hook = new HookResource(null, null);
            for (XAResource resource : Stream.concat(others.stream(), Stream.of(hook)).toList()) {
                Configuration.addResource(new XATransactionalResource(resource.getClass().getSimpleName()) {
                    @Override
                    protected XAResource refreshXAConnection() {
                        return resource;
                    }

                    /** isSameRM is false for any two connections of PostgreSQL's driver. */
                    @Override
                    public boolean usesXAResource(XAResource other) {
                        return other.getClass() == resource.getClass();
                    }
                });
            }
            UserTransactionManager manager = new UserTransactionManager();
            manager.init();
            return manager;
        }

        /** Two scans, more than max_timeout apart. */
        @Override
        void runScans() {
            Configuration.getRecoveryService().performRecovery();
        }
    };

    /** Starts Narayana's recovery of the other resources alone. */
    static final String OMIT_REGISTRATION_PROPERTY = "xalog.test.omitRegistration";
    /** Atomikos recovers a transaction only after this timeout, which also limits a healthy one. */
    private static final String ATOMIKOS_TIMEOUT_MILLIS = "10000";

    static {
        System.setProperty("xalog.trustedResources",
                HookResource.class.getName() + "," + ScriptedDatabase.class.getName());
    }

    /** The system properties without which the client refuses to start. */
    abstract Map<String, String> getRequiredProperties(String name);

    /** Returns when the running manager's recovery has had the time to roll back every orphan. */
    abstract void runScans();

    /** The decision log that {@link #start} creates. */
    Path resolveLogFile(Path logDirectory) {
        return DecisionLog.resolveFile(logDirectory, this == NARAYANA ? "test" : "test/");
    }

    /** Starts the manager and its periodic recovery of the given resources. */
    abstract TransactionManager start(Path logDirectory, List<XalogClient> clients, List<XAResource> others)
            throws Exception;
}
