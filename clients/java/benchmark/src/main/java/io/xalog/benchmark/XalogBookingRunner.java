package io.xalog.benchmark;

import io.xalog.client.Fields;
import io.xalog.client.FleetSession;
import io.xalog.client.OperationBatch;
import io.xalog.client.Operations;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogException;
import io.xalog.client.XalogFleet;
import io.xalog.client.XalogSession;
import io.xalog.client.narayana.NarayanaRecoveryHelper;
import io.xalog.v1.Operation;
import io.xalog.v1.OperationResult;
import jakarta.transaction.Transaction;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Creates its sessions in each transaction, as the Spring Boot starter does, so a JVM's threads share one instance. */
final class XalogBookingRunner implements BookingRunner, AutoCloseable {
    /** The 8 random bytes after an account's balance, which no booking changes. They stand for a tariff. */
    private static final int TARIFF_OFFSET = Long.BYTES;

    private final Settings.Reads reads;
    private final boolean usesFieldUpdates;
    private final List<XalogClient> clients;
    /** Null with one resource for each store. */
    private final XalogFleet fleet;

    XalogBookingRunner(Settings settings, List<Store> stores) {
        reads = settings.reads;
        usesFieldUpdates = settings.usesFieldUpdates;
        clients = stores.stream().map(store -> ((XalogStore) store).getClient()).toList();
        NarayanaRecoveryHelper.registerClients(clients.toArray(new XalogClient[0]));
        fleet = settings.backend == Settings.Backend.XALOG_SINGLE_RESOURCE ? new XalogFleet(clients) : null;
    }

    @Override
    public boolean runBranches(Transaction transaction, List<BranchWork> booking) throws Exception {
        FleetSession fleetSession = fleet == null ? null : fleet.createSession();
        if (fleetSession != null && !transaction.enlistResource(fleetSession.getXAResource())) {
            return false;
        }
        List<XalogSession> sessions = new ArrayList<>(booking.size());
        for (BranchWork work : booking) {
            XalogClient client = clients.get(work.getNodeIndex(sessions.size()));
            XalogSession session = fleetSession == null ? client.createSession() : fleetSession.getSession(client);
            if (fleetSession == null && !transaction.enlistResource(session.getXAResource())) {
                return false;
            }
            sessions.add(session);
        }
        try {
            Iterator<OperationResult> accounts = readAccounts(sessions, booking).iterator();
            for (int index = 0; index < booking.size(); index++) {
                sessions.get(index).submit(createWrites(booking.get(index), accounts));
            }
            return true;
        } catch (XalogException exception) {
            if (!exception.isRetryable()) {
                throw exception;
            }
            return false;
        }
    }

    /** Returns both accounts of each branch, or nothing without --reads. */
    private List<OperationResult> readAccounts(List<XalogSession> sessions, List<BranchWork> booking) {
        return switch (reads) {
            case NONE -> List.of();
            case SERIAL -> {
                List<OperationResult> results = new ArrayList<>();
                for (int index = 0; index < booking.size(); index++) {
                    results.addAll(sessions.get(index).execute(createReads(booking.get(index))));
                }
                yield results;
            }
            case PARALLEL -> {
                OperationBatch batch = new OperationBatch();
                for (int index = 0; index < booking.size(); index++) {
                    batch.addOperations(sessions.get(index), createReads(booking.get(index)));
                }
                yield batch.execute();
            }
        };
    }

    private Operation[] createReads(BranchWork work) {
        return new Operation[] {createRead(work.firstAccount()), createRead(work.secondAccount())};
    }

    private Operation createRead(int account) {
        byte[] key = BranchWork.createAccountKey(account);
        return usesFieldUpdates ? Operations.getCommittedRanges(key, Fields.range(TARIFF_OFFSET, Long.BYTES))
                : Operations.getForUpdate(key);
    }

    private Operation[] createWrites(BranchWork work, Iterator<OperationResult> accounts) {
        List<Operation> operations = new ArrayList<>(List.of(
                createUpdate(work.firstAccount(), -work.amount(), accounts),
                createUpdate(work.secondAccount(), work.amount(), accounts),
                Operations.put(work.createBookingKey(), work.createBookingValue())));
        if (work.takesSlot()) {
            operations.add(usesFieldUpdates ? Operations.update(BranchWork.SAILING_KEY, Fields.add(0, -1, 0))
                    : Operations.increment(BranchWork.SAILING_KEY, -1, 0));
        }
        return operations.toArray(new Operation[0]);
    }

    private Operation createUpdate(int account, long delta, Iterator<OperationResult> accounts) {
        byte[] key = BranchWork.createAccountKey(account);
        if (reads == Settings.Reads.NONE) {
            return usesFieldUpdates ? Operations.update(key, Fields.add(0, delta)) : Operations.add(key, delta);
        }
        byte[] readBytes = accounts.next().getValue().toByteArray();
        if (usesFieldUpdates) {
            return Operations.update(key, Fields.check(TARIFF_OFFSET, readBytes), Fields.add(0, delta));
        }
        ByteBuffer value = ByteBuffer.wrap(readBytes);
        return Operations.put(key, value.putLong(0, value.getLong(0) + delta).array());
    }

    /** Delivers the single resource's remaining commits, so it must precede the close of the stores. */
    @Override
    public void close() {
        if (fleet != null) {
            fleet.close();
        }
    }
}
