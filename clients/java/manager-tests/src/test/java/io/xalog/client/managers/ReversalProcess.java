package io.xalog.client.managers;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.xalog.client.XalogClient;
import io.xalog.client.XalogSession;
import io.xalog.testing.HookResource;
import jakarta.transaction.TransactionManager;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;

/**
 * Runs one Narayana transaction across two nodes. It prints "result paused" after the nodes' votes, continues when
 * standard input has a line, and prints the result. A participant between the nodes can halt the JVM in its rollback.
 */
final class ReversalProcess {
    private ReversalProcess() {
    }

    /** Arguments: whether to halt, and two endpoints. */
    public static void main(String[] arguments) throws Exception {
        List<XalogClient> clients =
                Stream.of(arguments).skip(1).map(endpoint -> XalogClient.newBuilder(endpoint).build()).toList();
        TransactionManager manager = Manager.NARAYANA.start(Path.of("PutObjectStoreDirHere"), clients, List.of());
        ManagerProcess.connectClients(clients);
        manager.setTransactionTimeout(600);
        manager.begin();
        for (XalogClient client : clients) {
            XalogSession session = client.createSession();
            manager.getTransaction().enlistResource(session.getXAResource());
            session.put("key".getBytes(UTF_8), "value".getBytes(UTF_8));
            if (client == clients.get(0)) {
                manager.getTransaction().enlistResource(createHook(null, Boolean.parseBoolean(arguments[0])));
            }
        }
        manager.getTransaction().enlistResource(createHook(ReversalProcess::waitForInput, false));
        try {
            manager.commit();
            System.out.println("result ok");
        } catch (Exception exception) {
            System.out.println("result " + exception);
        }
        Runtime.getRuntime().halt(0);
    }

    private static HookResource createHook(Callable<?> prepareHook, boolean haltsInRollback) {
        return new HookResource(prepareHook, null) {
            private static final long serialVersionUID = 1L;

            /** The two hooks would otherwise share a branch. */
            @Override
            public boolean isSameRM(XAResource other) {
                return other == this;
            }

            @Override
            public void rollback(Xid xid) {
                if (haltsInRollback) {
                    System.out.println("result crashed");
                    Runtime.getRuntime().halt(1);
                }
            }
        };
    }

    private static int waitForInput() throws Exception {
        System.out.println("result paused");
        return System.in.read();
    }
}
