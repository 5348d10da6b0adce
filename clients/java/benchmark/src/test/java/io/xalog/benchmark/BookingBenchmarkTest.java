package io.xalog.benchmark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.client.KeyValueReader;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BookingBenchmarkTest {
    @ParameterizedTest
    @CsvSource({"xalog_deferred,2", "postgresql,1", "je,1"})
    void contendedBookingsPassTheAudit(String backend, String jvmCount) throws Exception {
        String result = BookingBenchmark.runBenchmark("--backend", backend, "--jvms", jvmCount, "--nodes=2",
                "--rows=20", "--threads=4", "--warmup=0", "--duration=1", "--hot-sailing=0.5",
                "--jvm-option=-XX:TieredStopAtLevel=1");
        assertTrue(result.matches(".* audited=[1-9].*"), result);
    }

    @Test
    void auditFindsWrongBalancesSplitBookingsAndLostBookings(@TempDir Path directory) throws Exception {
        BranchWork work = new BranchWork(7, 0b11, 0, 1, 5, true);
        Store store = new JeStore(directory);
        try {
            store.insertRows(List.of(createAccount(0, -5), createAccount(1, 0),
                    new KeyValueReader.Row(work.createBookingKey(), work.createBookingValue())));
            assertAuditFails("wrong balances on node 0: expected 0, found 1", () -> new Audit(2).checkStore(0, store));

            store.insertRows(List.of(createAccount(1, 5), BranchWork.createSailingRow(2)));
            assertAuditFails("free and booked slots on node 0: expected 1099511627776, found 1099511627775",
                    () -> new Audit(2).checkStore(0, store));

            store.insertRows(List.of(BranchWork.createSailingRow(1)));
            Audit audit = new Audit(2);
            long hash = BranchWork.hashBookingId(7);
            audit.checkStore(0, store);
            assertAuditFails("split bookings: expected 0, found 1", () -> audit.checkBookings(1, hash));

            audit.checkStore(1, store);
            audit.checkBookings(1, hash);
            assertAuditFails("bookings: expected 2, found 1", () -> audit.checkBookings(2, hash));
        } finally {
            store.close();
        }
    }

    private static KeyValueReader.Row createAccount(int account, long balance) {
        return new KeyValueReader.Row(BranchWork.createAccountKey(account), BranchWork.createValue(balance));
    }

    private static void assertAuditFails(String expectedMessage, Executable check) {
        assertEquals("audit failed: " + expectedMessage, assertThrows(IllegalStateException.class, check).getMessage());
    }
}
