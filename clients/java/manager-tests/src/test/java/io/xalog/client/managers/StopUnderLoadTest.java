package io.xalog.client.managers;

import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.client.managers.Booking.Participant;
import io.xalog.testing.ChildProcess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Stops a busy application with SIGTERM and SIGKILL in turn, in half of the rounds while a node is down.
 * The system property xalog.stopCount makes it longer.
 */
@Order(2)
class StopUnderLoadTest extends ParticipantsFixture {
    private static final int STOP_COUNT = Integer.getInteger("xalog.stopCount", 4);
    private static final int BOOKINGS_BEFORE_STOP = 500;

    /** For each thread, the bookings that are known to have committed. */
    private final long[] bookingCounts = new long[LoadProcess.THREAD_COUNT];

    @ParameterizedTest
    @EnumSource
    void noBookingIsSplitOrLost(Manager manager) throws Exception {
        List<String> arguments =
                new ArrayList<>(List.of(manager.name(), directory.resolve("log").toString(), postgres.getJdbcUrl()));
        for (int index = 0; index < nodes.size(); index++) {
            arguments.add(nodes.get(index).getEndpoint() + "=" + clients.get(index).getStoreId());
        }
        ChildProcess jvm = startLoadProcess(arguments);
        for (int round = 0; round < STOP_COUNT; round++) {
            jvm.writeLine("book");
            for (int index = 0; index < BOOKINGS_BEFORE_STOP; index++) {
                bookingCounts[Integer.parseInt(jvm.readUntil("booked "))]++;
            }
            boolean stopsNode = round % 4 >= 2;
            if (stopsNode) {
                nodes.get(round / 4 % 2).kill();
            }
            jvm.sendSignal(round % 2 == 0 ? "TERM" : "KILL");
            jvm.readRemainingLines("booked ").forEach(index -> bookingCounts[Integer.parseInt(index)]++);
            jvm.close();

            jvm = startLoadProcess(arguments);
            if (stopsNode) {
                nodes.get(round / 4 % 2).start();
                clients = nodes.stream().map(this::createClient).toList();
            }
            waitUntil("every booking is decided", () -> countInDoubtBranches() == 0);
            checkCounters(round);
        }
    }

    private ChildProcess startLoadProcess(List<String> arguments) throws IOException {
        ChildProcess jvm = startJvm(LoadProcess.class, arguments);
        jvm.readUntil("started");
        return jvm;
    }

    private void checkCounters(int round) throws Exception {
        for (int index = 0; index < bookingCounts.length; index++) {
            String key = "thread-" + index;
            String description = key + " in round " + round;
            long count = readCounter(Participant.NODE_0, key);
            assertEquals(count, readCounter(Participant.NODE_1, key), description);
            assertEquals(index % 2 == 0 ? 0 : count, readCounter(Participant.POSTGRES, key), description);
            // The thread's last booking may have committed without being reported.
            assertTrue(count == bookingCounts[index] || count == bookingCounts[index] + 1,
                    description + " has " + count + " bookings, and reported " + bookingCounts[index]);
            bookingCounts[index] = count;
        }
    }
}
