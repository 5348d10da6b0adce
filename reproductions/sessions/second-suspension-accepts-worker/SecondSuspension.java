import io.xalog.client.XalogClient;
import io.xalog.client.XalogSession;
import jakarta.transaction.Transaction;
import jakarta.transaction.TransactionManager;
import java.util.concurrent.FutureTask;

/** Arguments: the manager's kind, the endpoint, and the number of suspensions before the one with the write. */
public class SecondSuspension {
    public static void main(String[] arguments) throws Exception {
        XalogClient client = XalogClient.newBuilder(arguments[1]).build();
        TransactionManager manager = Common.startManager(arguments[0], "booking", "log", client);
        manager.begin();
        XalogSession session = client.createSession();
        manager.getTransaction().enlistResource(session.getXAResource());
        session.put(Common.encodeText("order/inside"), Common.encodeText("1"));
        for (int index = 0; index < Integer.parseInt(arguments[2]); index++) {
            manager.resume(manager.suspend());
        }
        Transaction transaction = manager.suspend();
        FutureTask<String> worker = new FutureTask<>(() -> {
            try {
                session.put(Common.encodeText("order/outside"), Common.encodeText("1"));
                return "accepted";
            } catch (IllegalStateException refusal) {
                return "refused";
            }
        });
        new Thread(worker).start();
        String result = worker.get();
        manager.resume(transaction);
        manager.commit();
        Common.sendMessage(result);
        Common.receiveLine();
    }
}
