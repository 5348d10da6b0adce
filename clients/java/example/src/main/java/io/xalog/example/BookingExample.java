package io.xalog.example;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.arjuna.ats.arjuna.recovery.RecoveryManager;
import io.xalog.client.ConditionFailedException;
import io.xalog.client.FleetSession;
import io.xalog.client.LocalTransaction;
import io.xalog.client.Retries;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogFleet;
import io.xalog.client.narayana.NarayanaRecoveryHelper;
import jakarta.transaction.TransactionManager;
import java.nio.ByteBuffer;
import java.time.Duration;

/** Reserves a container slot on an inventory node and bills it on a billing node, atomically. */
public final class BookingExample {
    private static final byte[] FREE_SLOTS = "sailing/7/free-slots".getBytes(UTF_8);
    private static final byte[] AMOUNT_DUE = "customer/42/amount-due".getBytes(UTF_8);
    private static final long SLOT_COUNT = 2;
    private static final long PRICE = 1800;
    private static final Duration BOOKING_TIMEOUT = Duration.ofSeconds(10);

    private BookingExample() {
    }

    public static void main(String[] arguments) throws Exception {
        if (arguments.length != 2) {
            System.err.println("usage: java -jar xalog-example.jar INVENTORY_HOST:PORT BILLING_HOST:PORT");
            System.exit(2);
        }
        // Narayana logs its decisions here. The identifier must be unique among the managers that use a node.
        System.setProperty("ObjectStoreEnvironmentBean.objectStoreDir", "narayana-log");
        System.setProperty("CoreEnvironmentBean.nodeIdentifier", "example");
        System.setProperty("JTAEnvironmentBean.xaRecoveryNodes", "example");
        System.setProperty("CoordinatorEnvironmentBean.transactionStatusManagerEnable", "false");
        TransactionManager manager = com.arjuna.ats.jta.TransactionManager.transactionManager();

        try (XalogClient inventory = XalogClient.newBuilder(arguments[0]).build();
                XalogClient billing = XalogClient.newBuilder(arguments[1]).build()) {
            try (LocalTransaction transaction = inventory.beginTransaction()) {
                transaction.put(FREE_SLOTS, ByteBuffer.allocate(Long.BYTES).putLong(SLOT_COUNT).array());
                transaction.commit();
            }
            NarayanaRecoveryHelper.registerClients(inventory, billing);
            // Narayana sees one resource, so a booking commits with one sync.
            try (XalogFleet fleet = new XalogFleet(inventory, billing)) {
                // The last booking finds no slot, and its charge is rolled back.
                for (int bookingIndex = 0; bookingIndex <= SLOT_COUNT; bookingIndex++) {
                    try {
                        Retries.runTransaction(BOOKING_TIMEOUT,
                                () -> bookSlot(manager, fleet.createSession(), inventory, billing));
                        System.out.println("booked");
                    } catch (ConditionFailedException exception) {
                        System.out.println("sold out");
                    }
                }
                System.out.println("free slots: " + ByteBuffer.wrap(inventory.get(FREE_SLOTS)).getLong()
                        + ", amount due: " + ByteBuffer.wrap(billing.get(AMOUNT_DUE)).getLong());
            } finally {
                NarayanaRecoveryHelper.finishFirstScan();
                RecoveryManager.manager().terminate();
            }
        }
    }

    private static void bookSlot(TransactionManager manager, FleetSession session, XalogClient inventory,
            XalogClient billing) throws Exception {
        manager.begin();
        try {
            manager.getTransaction().enlistResource(session.getXAResource());
            // Concurrent bookings share both counters, and together never take the slots below 0.
            session.getSession(billing).increment(AMOUNT_DUE, PRICE);
            session.getSession(inventory).increment(FREE_SLOTS, -1, 0);
        } catch (Exception exception) {
            manager.rollback();
            throw exception;
        }
        manager.commit();
    }
}
