package io.xalog.spring;

import com.arjuna.ats.jta.common.jtaPropertyManager;
import io.xalog.client.FleetSession;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogFleet;
import io.xalog.client.XalogSession;
import io.xalog.client.narayana.NarayanaRecoveryHelper;
import jakarta.transaction.RollbackException;
import jakarta.transaction.SystemException;
import jakarta.transaction.Transaction;
import jakarta.transaction.TransactionSynchronizationRegistry;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.springframework.core.task.SimpleAsyncTaskExecutor;
import org.springframework.transaction.NoTransactionException;
import org.springframework.transaction.TransactionSystemException;
import org.springframework.transaction.UnexpectedRollbackException;
import org.springframework.transaction.jta.JtaTransactionManager;
import org.springframework.util.ReflectionUtils;

/** The nodes under xalog.nodes, by name. They are registered for recovery before any bean can use them. */
public final class XalogNodes implements AutoCloseable {
    private final Map<String, XalogClient> clients = new TreeMap<>();
    private final CompletableFuture<Void> closeEvent = new CompletableFuture<>();
    private final XalogFleet fleet;
    private final JtaTransactionManager manager;
    private final EntityManagerFactoryCheck factoryCheck;
    private final TransactionSynchronizationRegistry registry =
            jtaPropertyManager.getJTAEnvironmentBean().getTransactionSynchronizationRegistry();

    XalogNodes(Map<String, XalogProperties.Node> nodes, String applicationName, JtaTransactionManager manager,
            EntityManagerFactoryCheck factoryCheck) {
        this.manager = manager;
        this.factoryCheck = factoryCheck;
        try {
            nodes.forEach((name, node) -> addClient(name, node, applicationName));
            startRecovery();
            fleet = new XalogFleet(clients.values());
        } catch (RuntimeException exception) {
            closeClients();
            throw exception;
        }
    }

    /**
     * Narayana's recovery thread cannot be stopped safely while another bean or a later context may use it. So it
     * inherits the daemon status from the registering thread, and another thread keeps the JVM alive until the close.
     */
    private void startRecovery() {
        SimpleAsyncTaskExecutor executor = new SimpleAsyncTaskExecutor("xalog-recovery-");
        executor.setDaemon(true);
        XalogClient[] clientArray = clients.values().toArray(new XalogClient[0]);
        try {
            executor.submitCompletable(() -> NarayanaRecoveryHelper.registerClients(clientArray)).join();
        } catch (CompletionException exception) {
            ReflectionUtils.rethrowRuntimeException(exception.getCause());
        }
        executor.setDaemon(false);
        executor.execute(closeEvent::join);
    }

    private void addClient(String name, XalogProperties.Node node, String applicationName) {
        try {
            clients.put(name, node.createBuilder().setApplicationName(applicationName).build());
        } catch (IllegalArgumentException exception) {
            throw new IllegalArgumentException("xalog.nodes." + name + ": " + exception.getMessage(), exception);
        }
    }

    /** The node's client, for reads outside the current transaction and for local transactions. */
    public XalogClient getClient(String name) {
        XalogClient client = clients.get(name);
        if (client == null) {
            throw new IllegalArgumentException("xalog.nodes has no node \"" + name + "\", only " + clients.keySet());
        }
        return client;
    }

    /** The fleet of all nodes, for {@link XalogFleet#resolveOutcome}. */
    public XalogFleet getFleet() {
        return fleet;
    }

    /** The node's session in the current transaction. The first call enlists one resource for all nodes. */
    public XalogSession getSession(String name) {
        XalogClient client = getClient(name);
        try {
            Transaction transaction = manager.getTransactionManager().getTransaction();
            if (transaction == null) {
                throw new NoTransactionException("getSession(\"" + name + "\") needs a @Transactional method");
            }
            FleetSession session = (FleetSession) registry.getResource(fleet);
            if (session == null) {
                session = fleet.createSession();
                if (!transaction.enlistResource(session.getXAResource())) {
                    throw new TransactionSystemException("Narayana refused to enlist node " + name + "; see its log");
                }
                factoryCheck.registerCheck(registry);
                registry.putResource(fleet, session);
            }
            return session.getSession(client);
        } catch (RollbackException exception) {
            throw new UnexpectedRollbackException("cannot enlist node " + name + ": rollback-only", exception);
        } catch (SystemException exception) {
            throw new TransactionSystemException("cannot enlist node " + name, exception);
        }
    }

    /** First finishes the commits that are running, so that a JVM that is scaled away leaves no branch in doubt. */
    @Override
    public void close() {
        try {
            fleet.close();
        } finally {
            closeClients();
        }
    }

    private void closeClients() {
        try {
            NarayanaRecoveryHelper.finishFirstScan();
            clients.values().forEach(NarayanaRecoveryHelper::unregisterClient);
            clients.values().forEach(XalogClient::close);
        } finally {
            closeEvent.complete(null);
        }
    }
}
