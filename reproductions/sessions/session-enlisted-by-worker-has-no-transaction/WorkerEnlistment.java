import io.xalog.client.XalogClient;
import io.xalog.client.XalogSession;
import jakarta.transaction.Transaction;
import jakarta.transaction.TransactionManager;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;

/** Arguments: the manager's kind, the endpoint, and "worker" or "owner" for the thread that calls enlistResource. */
public class WorkerEnlistment {
    private static void enlistSession(Transaction transaction, XalogSession session, String threadKind) throws Exception {
        Callable<Boolean> enlistment = () -> transaction.enlistResource(session.getXAResource());
        if (!(threadKind.equals("worker") ? callOnNewThread(enlistment) : enlistment.call())) {
            throw new IllegalStateException("enlistResource returned false");
        }
    }

    private static <T> T callOnNewThread(Callable<T> work) throws Exception {
        FutureTask<T> task = new FutureTask<>(work);
        new Thread(task).start();
        return task.get();
    }

    private static String tryPutRow(XalogSession session, String orderId) {
        try {
            session.put(Common.encodeText("order/" + orderId), Common.encodeText("1"));
            return "accepted";
        } catch (IllegalStateException refusal) {
            return "refused";
        }
    }

    public static void main(String[] arguments) throws Exception {
        XalogClient client = XalogClient.newBuilder(arguments[1]).build();
        TransactionManager manager = Common.startManager(arguments[0], "booking", "log", client);
        XalogSession session = client.createSession();
        manager.begin();
        enlistSession(manager.getTransaction(), session, arguments[2]);
        tryPutRow(session, "first");
        // Another transaction uses the session without an enlistment, and rolls back.
        Common.sendMessage(callOnNewThread(() -> {
            manager.begin();
            String result = tryPutRow(session, "rolled-back");
            manager.rollback();
            return result;
        }));
        manager.commit();

        manager.begin();
        enlistSession(manager.getTransaction(), session, arguments[2]);
        String result = tryPutRow(session, "second");
        manager.commit();
        Common.sendMessage(result);
        Common.receiveLine();
    }
}
