import io.xalog.client.FleetSession;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogFleet;
import jakarta.transaction.TransactionManager;
import java.util.concurrent.atomic.AtomicInteger;

/** Arguments: two endpoints. Eight threads book continuously. Each input line is how long the heap is full, in ms. */
public class HeapSpike {
    private static final AtomicInteger BOOKING_COUNT = new AtomicInteger();
    private static final AtomicInteger COMMIT_COUNT = new AtomicInteger();
    private static final AtomicInteger FAILURE_COUNT = new AtomicInteger();
    private static volatile Throwable lastFailure;
    private static Object[] retainedChain;

    /** Like a request that loads too many rows, fails with OutOfMemoryError, and is then discarded. */
    private static void fillHeap(long durationMillis) {
        long endNanos = System.nanoTime() + durationMillis * 1_000_000;
        for (boolean hasFailed = false; !hasFailed || System.nanoTime() < endNanos;) {
            try {
                retainedChain = new Object[] {retainedChain, new byte[8]};
            } catch (OutOfMemoryError error) {
                hasFailed = true;
            }
        }
        retainedChain = null;
    }

    private static void runBookings(TransactionManager manager, XalogFleet fleet) {
        while (true) {
            try {
                Thread.sleep(10);
                if (manager.getTransaction() != null) {
                    manager.rollback();
                }
                byte[] key = Common.encodeText("order/" + ProcessHandle.current().pid() + "-" + BOOKING_COUNT.incrementAndGet());
                manager.begin();
                FleetSession session = fleet.createSession();
                manager.getTransaction().enlistResource(session.getXAResource());
                for (XalogClient client : fleet.getClients()) {
                    session.getSession(client).put(key, new byte[] {'1'});
                }
                manager.commit();
                COMMIT_COUNT.incrementAndGet();
            } catch (Throwable failure) {
                FAILURE_COUNT.incrementAndGet();
                lastFailure = failure;
            }
        }
    }

    public static void main(String[] arguments) throws Exception {
        XalogClient[] clients = {XalogClient.newBuilder(arguments[0]).build(), XalogClient.newBuilder(arguments[1]).build()};
        TransactionManager manager = Common.startManager("narayana", "booking", "log", clients);
        XalogFleet fleet = new XalogFleet(clients);
        for (int index = 0; index < 8; index++) {
            new Thread(() -> runBookings(manager, fleet), "worker").start();
        }
        while (true) {
            long durationMillis = Long.parseLong(Common.receiveLine());
            if (durationMillis > 0) {
                fillHeap(durationMillis);
            }
            Throwable failure = lastFailure;
            lastFailure = null;
            Common.sendMessage(COMMIT_COUNT.getAndSet(0) + " " + FAILURE_COUNT.getAndSet(0) + " "
                    + (failure == null ? "" : Common.describeFailure(failure)));
        }
    }
}
