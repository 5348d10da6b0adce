package io.xalog.client.internal.commit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.client.Operations;
import io.xalog.client.XalogException;
import io.xalog.client.XalogXid;
import io.xalog.client.internal.Store;
import io.xalog.client.internal.branch.FleetBranch;
import io.xalog.client.internal.commit.OneSyncCommit.Outcome;
import io.xalog.client.internal.recovery.OneSyncResolver;
import io.xalog.v1.BranchState;
import io.xalog.v1.Completion;
import io.xalog.v1.ExecuteRequest;
import io.xalog.v1.MultiplexResponse;
import io.xalog.v1.Xid;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Runs the real owner, resolvers and releaser of one-sync commits on one thread, against model nodes, under a seeded
 * transport and clock. It has no operators, restored stores or read-only transactions. -Dxalog.seedCount runs more.
 */
class SeededCommitTest {
    private static final int SEED_COUNT = Integer.getInteger("xalog.seedCount", 200);
    private static final int STORE_COUNT = 3;
    private static final int BOOKING_COUNT = 8;
    private static final byte[] KEY = {1};
    private static final List<Logger> LOGGERS = Stream.of(OneSyncResolver.class, MarkedTransaction.class)
            .map(type -> Logger.getLogger(type.getName()))
            .toList();

    /** nodes are the voters. */
    private record Booking(Xid xid, List<ModelNode> nodes, CompletableFuture<Outcome> report) {
    }

    private record Summary(long commitCount, long rollbackCount, long releaseCount, long taskCount) {
    }

    private static final class Simulation {
        private final SeededTimer timer;
        private final List<ModelNode> nodes;
        private final List<Store> stores;
        private final FleetCoordinator fleet;
        private final List<Booking> bookings = new ArrayList<>();
        // These describe the running booking.
        private final List<CompletableFuture<MultiplexResponse>> votes = new ArrayList<>();
        private int voterCount;
        private Xid orderedXid;

        Simulation(long seed, boolean keepsFences) {
            timer = new SeededTimer(seed);
            nodes = Stream.generate(() -> new ModelNode(timer, keepsFences)).limit(STORE_COUNT).toList();
            stores = createStores(this::runWhileOwnerWaits);
            fleet = new FleetCoordinator(stores) {
                @Override
                long getNanoTime() {
                    return timer.getNanoTime();
                }

                @Override
                void scheduleTask(long delayMillis, Runnable task) {
                    timer.scheduleTask(delayMillis, task);
                }

                @Override
                <T> CompletableFuture<T> completeOnTimeout(CompletableFuture<T> future, T value, long timeoutMillis) {
                    timer.scheduleTask(timeoutMillis, () -> future.complete(value));
                    return future;
                }
            };
            timer.repeatTask(1000, fleet.getResolver()::startScans);
            timer.repeatTask(1000, new OneSyncResolver(createStores(null))::startScans);
            timer.repeatTask(2000, () -> fleet.getReleaser().startRound(false));
            timer.repeatTask(5000, () -> {
                if (timer.drawFault()) {
                    nodes.get(timer.drawNumber(STORE_COUNT)).loseActiveBranches();
                }
            });
        }

        private List<Store> createStores(BiConsumer<ExecuteRequest, CompletableFuture<MultiplexResponse>> listener) {
            return IntStream.range(0, STORE_COUNT)
                    .mapToObj(index -> new SeededStream(timer, nodes.get(index), listener).createStore(index))
                    .toList();
        }

        /** The owner waits for each operation, and after its last vote for all of them or the first failure. */
        private void runWhileOwnerWaits(ExecuteRequest request, CompletableFuture<MultiplexResponse> response) {
            orderedXid = request.getXid();
            if (request.getCompletion() == Completion.COMPLETION_UNSPECIFIED) {
                timer.runUntil(response::isDone);
                return;
            }
            votes.add(response);
            if (votes.size() == voterCount) {
                timer.runUntil(() -> votes.stream().allMatch(CompletableFuture::isDone) || votes.stream()
                        .anyMatch(vote -> vote.isCompletedExceptionally() || vote.isDone() && vote.join().hasError()));
            }
        }

        private void runBooking() {
            XalogXid managerXid = new XalogXid(1, UUID.randomUUID().toString().getBytes(), null);
            FleetBranch branch = FleetBranch.tryRegisterBranch(fleet, managerXid, Duration.ofHours(1));
            List<Integer> indexes = new ArrayList<>(IntStream.range(0, STORE_COUNT).boxed().toList());
            Collections.rotate(indexes, timer.drawNumber(STORE_COUNT));
            voterCount = 1 + timer.drawNumber(STORE_COUNT);
            votes.clear();
            try {
                for (int index : indexes.subList(0, voterCount)) {
                    boolean writes = index == indexes.get(0) || timer.drawNumber(3) > 0;
                    branch.getStoreBranch(stores.get(index))
                            .execute(() -> List.of(writes ? Operations.put(KEY, KEY) : Operations.get(KEY)));
                }
            } catch (XalogException expected) {
                // The commit must then roll back.
            }
            CompletableFuture<Outcome> report = branch.commitOnePhase().getOutcome();
            branch.unregisterBranch();
            bookings.add(
                    new Booking(orderedXid, indexes.subList(0, voterCount).stream().map(nodes::get).toList(), report));
        }

        Summary runSchedule() {
            for (int index = 0; index < BOOKING_COUNT; index++) {
                runBooking();
                timer.runFor(timer.drawNumber(2000));
            }
            timer.runFor(10_000);
            timer.endFaults();
            timer.runFor(30_000);
            bookings.forEach(SeededCommitTest::checkBooking);
            long commitCount = bookings.stream().filter(booking -> booking.report.join() == Outcome.COMMITTED).count();
            long releaseCount =
                    bookings.stream().filter(booking -> booking.nodes.get(0).isReleased(booking.xid)).count();
            return new Summary(commitCount, BOOKING_COUNT - commitCount, releaseCount, timer.getTaskCount());
        }
    }

    private static void checkBooking(Booking booking) {
        List<BranchState> states = booking.nodes.stream().map(node -> node.getState(booking.xid)).toList();
        Outcome report = booking.report.getNow(null);
        String message = "the owner reported " + report + " for " + states;
        assertFalse(states.contains(BranchState.BRANCH_STATE_PREPARED), message);
        assertTrue(report == Outcome.COMMITTED || report == Outcome.ROLLED_BACK, message);
        long commitCount = Collections.frequency(states, BranchState.BRANCH_STATE_COMMITTED);
        assertEquals(report == Outcome.COMMITTED ? states.size() : 0, commitCount, message);
    }

    private static List<Summary> runSeeds(int seedCount, boolean keepsFences) {
        return LongStream.range(0, seedCount).mapToObj(seed -> {
            try {
                return new Simulation(seed, keepsFences).runSchedule();
            } catch (AssertionError violation) {
                throw new AssertionError("seed " + seed + ": " + violation.getMessage(), violation);
            }
        }).toList();
    }

    /** Other tests run beside this one, and keep their messages. */
    @BeforeAll
    static void muteSimulations() {
        LOGGERS.forEach(logger -> logger.setFilter(record -> StackWalker.getInstance()
                .walk(frames -> frames.noneMatch(frame -> frame.getClassName().equals(SeededTimer.class.getName())))));
    }

    @Test
    void eachBookingEndsWholeAndAsReported() {
        List<Summary> summaries = runSeeds(SEED_COUNT, true);
        List<Long> counts = Stream.<ToLongFunction<Summary>>of(
                        Summary::commitCount, Summary::rollbackCount, Summary::releaseCount)
                .map(count -> summaries.stream().mapToLong(count).sum())
                .toList();
        assertTrue(Collections.min(counts) > SEED_COUNT, "commits, rollbacks and releases: " + counts);
    }

    @Test
    void seedDeterminesTheSchedule() {
        assertEquals(runSeeds(20, true), runSeeds(20, true));
    }

    @Test
    void nodeWithoutFencesSplitsABooking() {
        assertThrows(AssertionError.class, () -> runSeeds(10 * SEED_COUNT, false));
    }
}
