package io.xalog.client.managers;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.xalog.client.FleetSession;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogFleet;
import io.xalog.client.XalogSession;
import jakarta.transaction.RollbackException;
import jakarta.transaction.TransactionManager;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Books on two stores under Narayana until it is killed, and prints "booking OUTCOME KEY NUMBER" for each booking.
 * A booking writes its number to its thread's key, and moves that amount between the stores' counters.
 */
final class SnapshotLoadProcess {
    static final String KEY_PREFIX = "booking/";
    static final byte[] TOTAL_KEY = "total".getBytes(UTF_8);
    private static final int THREAD_COUNT = 4;
    private static final int VALUE_LENGTH = 500;
    /** The manager rolls back every such booking after both stores have voted. */
    private static final int VETO_INTERVAL = 7;

    private SnapshotLoadProcess() {
    }

    public static void main(String[] endpoints) throws Exception {
        List<XalogClient> clients = Stream.of(endpoints).map(text -> XalogClient.newBuilder(text).build()).toList();
        TransactionManager manager = Manager.NARAYANA.start(Path.of("log"), clients, List.of(new VetoResource()));
        XalogFleet fleet = new XalogFleet(clients);
        Stream.generate(() -> new Thread(() -> runBookings(manager, fleet))).limit(THREAD_COUNT).forEach(Thread::start);
    }

    private static void runBookings(TransactionManager manager, XalogFleet fleet) {
        String key = KEY_PREFIX + UUID.randomUUID();
        for (long number = 1;; number++) {
            String outcome = "committed";
            try {
                runBooking(manager, fleet, key, number);
            } catch (RollbackException exception) {
                outcome = "rolled-back";
            } catch (Exception exception) {
                outcome = "failed";
            }
            System.out.println("booking " + outcome + " " + key + " " + number);
        }
    }

    /** An even booking enlists one resource and commits with one sync. An odd one enlists one for each store. */
    private static void runBooking(TransactionManager manager, XalogFleet fleet, String key, long number)
            throws Exception {
        manager.begin();
        try {
            FleetSession fleetSession = number % 2 == 0 ? fleet.createSession() : null;
            if (fleetSession != null) {
                manager.getTransaction().enlistResource(fleetSession.getXAResource());
            }
            for (XalogClient client : fleet.getClients()) {
                XalogSession session = fleetSession == null ? client.createSession() : fleetSession.getSession(client);
                if (fleetSession == null) {
                    manager.getTransaction().enlistResource(session.getXAResource());
                }
                session.put(key.getBytes(UTF_8), ByteBuffer.allocate(VALUE_LENGTH).putLong(number).array());
                session.increment(TOTAL_KEY, client == fleet.getClients().get(0) ? number : -number);
            }
            if (number % VETO_INTERVAL == 0) {
                manager.getTransaction().enlistResource(new VetoResource());
            }
        } catch (Exception exception) {
            manager.rollback();
            throw exception;
        }
        manager.commit();
    }
}
