package io.xalog.client.managers;

import static io.xalog.testing.HookResource.CRASH;
import static io.xalog.testing.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.arjuna.ats.arjuna.common.arjPropertyManager;
import com.arjuna.ats.arjuna.objectstore.StoreManager;
import com.arjuna.ats.internal.jta.transaction.arjunacore.TransactionSynchronizationRegistryImple;
import com.atomikos.datasource.RecoverableResource;
import com.atomikos.datasource.xa.XATransactionalResource;
import com.atomikos.icatch.config.Configuration;
import com.atomikos.icatch.jta.UserTransactionManager;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogException;
import io.xalog.client.XalogSession;
import io.xalog.client.atomikos.AtomikosResource;
import io.xalog.client.narayana.NarayanaRecoveryHelper;
import io.xalog.testing.ChildProcess;
import io.xalog.testing.HookResource;
import io.xalog.v1.ErrorCode;
import jakarta.transaction.Synchronization;
import jakarta.transaction.TransactionManager;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;
import org.junit.jupiter.api.function.Executable;

/**
 * An application that changes no setting of its manager, and logs in its working directory. It runs each line of
 * standard input as a command, and prints "result ok" or "result EXCEPTION".
 */
final class DefaultSettingsProcess {
    /** For a test that waits the timeout out. */
    static final String REQUEST_TIMEOUT_PROPERTY = "xalog.test.requestTimeoutSeconds";
    private static final int TIMEOUT_SECONDS = 60;

    private static final class RollbackObserver extends HookResource {
        private static final long serialVersionUID = 1L;

        private volatile boolean hasRollback;

        RollbackObserver() {
            super(DefaultSettingsProcess::fillVolume, null);
        }

        @Override
        public void rollback(Xid xid) {
            hasRollback = true;
        }
    }

    /** Answers each commit with XAER_RMERR, as PostgreSQL does while another session commits the branch. */
    private static final class BusyResource extends HookResource {
        private static final long serialVersionUID = 1L;

        BusyResource(Callable<?> commitHook) {
            super(null, commitHook);
        }

        @Override
        public boolean isSameRM(XAResource other) {
            return other instanceof BusyResource;
        }

        @Override
        public void commit(Xid xid, boolean onePhase) throws XAException {
            super.commit(xid, onePhase);
            throw new XAException(XAException.XAER_RMERR);
        }
    }

    /** Pauses before its vote, and answers each decision with XAER_RMERR, as PostgreSQL does in a fast shutdown. */
    private static final class StoppingResource extends HookResource {
        private static final long serialVersionUID = 1L;

        StoppingResource() {
            super(DefaultSettingsProcess::waitForResumption, null);
        }

        @Override
        public boolean isSameRM(XAResource other) {
            return other == this;
        }

        @Override
        public void commit(Xid xid, boolean onePhase) throws XAException {
            throw new XAException(XAException.XAER_RMERR);
        }

        @Override
        public void rollback(Xid xid) throws XAException {
            throw new XAException(XAException.XAER_RMERR);
        }
    }

    /** Votes against the commit. */
    private static final class RefusingResource extends HookResource {
        private static final long serialVersionUID = 1L;

        RefusingResource() {
            super(() -> {
                throw new XAException(XAException.XAER_RMFAIL);
            }, null);
        }

        /** It would otherwise join the branch of another hook, and get no prepare. */
        @Override
        public boolean isSameRM(XAResource other) {
            return other == this;
        }
    }

    private final RollbackObserver rollbackObserver = new RollbackObserver();
    private final boolean isNarayana;
    private final List<XalogClient> clients;
    private TransactionManager manager;

    private DefaultSettingsProcess(String[] arguments) {
        isNarayana = Manager.valueOf(arguments[0]) == Manager.NARAYANA;
        Duration requestTimeout = Duration.ofSeconds(Integer.getInteger(REQUEST_TIMEOUT_PROPERTY, TIMEOUT_SECONDS));
        clients = Stream.of(arguments).skip(1)
                .map(endpoint -> XalogClient.newBuilder(endpoint).setRequestTimeout(requestTimeout).build())
                .toList();
    }

    /** Arguments: the manager and the endpoints. */
    public static void main(String[] arguments) {
        DefaultSettingsProcess process = new DefaultSettingsProcess(arguments);
        for (Scanner input = new Scanner(System.in, UTF_8); input.hasNext();) {
            try {
                process.runCommand(input.next());
                System.out.println("result ok");
            } catch (Exception | AssertionError exception) {
                System.out.println("result " + exception.toString().replace('\n', ' '));
            }
        }
        Runtime.getRuntime().halt(0);
    }

    private void runCommand(String command) throws Exception {
        switch (command) {
            case "register" -> registerClients();
            case "register-hook" -> registerResource("hook", new HookResource(null, null));
            case "register-without-adapter" -> clients.forEach(client ->
                    registerResource("node" + clients.indexOf(client), client.createSession().getXAResource()));
            case "interrupt" -> Thread.currentThread().interrupt();
            case "check-interrupt-status" -> assertTrue(Thread.interrupted());
            case "wait-for-rollback-in-prepare" ->
                    manager.getTransaction().enlistResource(new HookResource(this::waitForRollback, null));
            case "fill-volume-in-prepare" -> {
                registerResource("observer", rollbackObserver);
                manager.getTransaction().enlistResource(rollbackObserver);
            }
            case "fill-volume" -> fillVolume();
            case "write-first-before-completion" -> runBeforeCompletion(() -> writeKey(clients.get(0)));
            case "check-rollback" -> assertTrue(rollbackObserver.hasRollback);
            case "init" -> initializeManager();
            case "connect" -> ManagerProcess.connectClients(clients);
            case "read-first" -> waitUntil("the first node answers a read", this::tryReadFirstNode);
            case "begin" -> {
                manager.setTransactionTimeout(TIMEOUT_SECONDS);
                manager.begin();
            }
            case "write-first" -> writeKey(clients.get(0));
            case "write-second" -> writeKey(clients.get(1));
            case "open-store" -> StoreManager.getRecoveryStore();
            case "clear-async-prepare" -> arjPropertyManager.getCoordinatorEnvironmentBean().setAsyncPrepare(false);
            case "crash-in-prepare" -> manager.getTransaction().enlistResource(new HookResource(CRASH, null));
            case "crash-in-commit" -> manager.getTransaction().enlistResource(new HookResource(null, CRASH));
            case "fail-in-commit" -> manager.getTransaction().enlistResource(new BusyResource(null));
            case "crash-in-commit-and-fail-in-replay" ->
                    manager.getTransaction().enlistResource(new BusyResource(CRASH));
            case "stop-after-vote" -> manager.getTransaction().enlistResource(new StoppingResource());
            case "fail-in-prepare" -> manager.getTransaction().enlistResource(new RefusingResource());
            case "close-beside-scans" -> closeAtomikosBesideScans();
            case "commit" -> manager.commit();
            default -> throw new IllegalArgumentException("unknown command " + command);
        }
    }

    /** A new JVM's first connection can take longer than the request timeout. A node's refusal is thrown. */
    private boolean tryReadFirstNode() {
        try {
            clients.get(0).get(new byte[1]);
            return true;
        } catch (XalogException exception) {
            if (exception.getCode() != ErrorCode.ERROR_CODE_UNAVAILABLE) {
                throw exception;
            }
            return false;
        }
    }

    private void registerClients() {
        if (isNarayana) {
            NarayanaRecoveryHelper.registerClients(clients.toArray(new XalogClient[0]));
        } else {
            clients.forEach(client ->
                    Configuration.addResource(new AtomikosResource("node" + clients.indexOf(client), client)));
        }
    }

    private static void registerResource(String name, XAResource resource) {
        Configuration.addResource(new XATransactionalResource(name) {
            @Override
            protected XAResource refreshXAConnection() {
                return resource;
            }
        });
    }

    /** The limit on the JVM's file sizes acts like a full volume, on which an empty file can still be written. */
    private static Void fillVolume() throws IOException {
        ChildProcess.runCommand(List.of("prlimit", "--fsize=0", "--pid=" + ProcessHandle.current().pid()),
                Path.of("prlimit.log").toAbsolutePath());
        return null;
    }

    /** Prints "result paused", and returns when the file "resume" exists. */
    private static Void waitForResumption() throws Exception {
        System.out.println("result paused");
        waitUntil("the file resume exists", () -> Files.exists(Path.of("resume")));
        return null;
    }

    /** Like the flush of a JPA provider. Requires Narayana. */
    private static void runBeforeCompletion(Executable task) {
        new TransactionSynchronizationRegistryImple().registerInterposedSynchronization(new Synchronization() {
            @Override
            public void beforeCompletion() {
                assertDoesNotThrow(task);
            }

            @Override
            public void afterCompletion(int status) {
            }
        });
    }

    /** The nodes' threads start scans while the shutdown's own recovery pass is in its first resource. */
    private void closeAtomikosBesideScans() throws Exception {
        Thread closingThread = Thread.currentThread();
        List<RecoverableResource> nodeResources = List.copyOf(Configuration.getResources());
        nodeResources.forEach(resource -> Configuration.removeResource(resource.getName()));
        registerResource("slow", new HookResource(null, null) {
            private static final long serialVersionUID = 1L;

            @Override
            public Xid[] recover(int flags) {
                if (Thread.currentThread() == closingThread) {
                    long delayMillis = Configuration.getConfigProperties().getRecoveryDelay();
                    LockSupport.parkNanos(Duration.ofMillis(10 * delayMillis).toNanos());
                }
                return super.recover(flags);
            }
        });
        nodeResources.forEach(Configuration::addResource);
        ((UserTransactionManager) manager).close();
    }

    private Void waitForRollback() throws Exception {
        XAResource resource = clients.get(0).createSession().getXAResource();
        waitUntil("recovery rolls back the first branch", () -> resource.recover(XAResource.TMSTARTRSCAN).length == 0);
        return null;
    }

    private void initializeManager() throws Exception {
        manager = isNarayana ? com.arjuna.ats.jta.TransactionManager.transactionManager()
                : new UserTransactionManager();
        if (manager instanceof UserTransactionManager atomikos) {
            atomikos.init();
        }
    }

    private void writeKey(XalogClient client) throws Exception {
        XalogSession session = client.createSession();
        manager.getTransaction().enlistResource(session.getXAResource());
        session.put("key".getBytes(UTF_8), "value".getBytes(UTF_8));
    }
}
