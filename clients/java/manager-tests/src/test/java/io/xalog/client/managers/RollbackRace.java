package io.xalog.client.managers;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.arjuna.ats.arjuna.coordinator.BasicAction;
import com.arjuna.ats.arjuna.coordinator.TwoPhaseCoordinator;
import com.arjuna.ats.internal.arjuna.coordinator.ReaperWorkerThread;
import jakarta.transaction.RollbackException;
import jakarta.transaction.TransactionManager;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import javax.sql.DataSource;

/** Aborts transactions at random steps, on a reaper's thread. Narayana's own timeouts are whole seconds. */
final class RollbackRace {
    private static final int MIN_OUTCOME_COUNT = 1000;
    private static final int ROWS_PER_TRANSACTION = 4;
    private static final int THREAD_COUNT = 6;

    private final TransactionManager manager;
    private final DataSource pool;
    private final Consumer<TwoPhaseCoordinator> abort;
    private final Random random = new Random(1);
    private final AtomicInteger transactionCount = new AtomicInteger();
    private final AtomicInteger rollbackCount = new AtomicInteger();
    private final Map<String, Integer> expectedRowCounts = new ConcurrentHashMap<>();
    private final ScheduledExecutorService reaper =
            Executors.newScheduledThreadPool(2, task -> new ReaperWorkerThread(null) {
                @Override
                public void run() {
                    task.run();
                }
            });

    private RollbackRace(TransactionManager manager, DataSource pool, Consumer<TwoPhaseCoordinator> abort) {
        this.abort = abort;
        this.manager = manager;
        this.pool = pool;
    }

    static void checkAtomicity(TransactionManager manager, DataSource pool, Consumer<TwoPhaseCoordinator> abort)
            throws Exception {
        RollbackRace race = new RollbackRace(manager, pool, abort);
        Callable<Void> worker = () -> {
            while (Math.min(race.rollbackCount.get(), race.expectedRowCounts.size()) < MIN_OUTCOME_COUNT) {
                race.runTransaction();
            }
            return null;
        };
        for (Future<?> result : Executors.newCachedThreadPool().invokeAll(Collections.nCopies(THREAD_COUNT, worker))) {
            result.get();
        }
        race.checkRows();
    }

    private void runTransaction() throws Exception {
        String key = "race-" + transactionCount.incrementAndGet();
        manager.begin();
        TwoPhaseCoordinator action = (TwoPhaseCoordinator) BasicAction.Current();
        // From 10 us to 100 ms, so that both outcomes occur at any speed of the machine.
        long delayMicros = (long) Math.pow(10, random.nextDouble(1, 5));
        reaper.schedule(() -> {
            if (action.running()) {
                abort.accept(action);
            }
        }, delayMicros, TimeUnit.MICROSECONDS);
        try {
            for (int index = 0; index < ROWS_PER_TRANSACTION; index++) {
                try (Connection connection = pool.getConnection(); Statement statement = connection.createStatement()) {
                    statement.executeUpdate("INSERT INTO increments VALUES ('" + key + "')");
                }
            }
            manager.commit();
            expectedRowCounts.put(key, ROWS_PER_TRANSACTION);
        } catch (SQLException | IllegalStateException | RollbackException exception) {
            // Narayana's registry throws IllegalStateException if the rollback falls within a borrow.
            if (manager.getTransaction() != null) {
                manager.rollback();
            }
            rollbackCount.incrementAndGet();
        }
    }

    private void checkRows() throws SQLException {
        Map<String, Integer> missingRowCounts = new HashMap<>(expectedRowCounts);
        try (Connection connection = pool.getConnection(); Statement statement = connection.createStatement()) {
            ResultSet rows = statement.executeQuery("SELECT key, count(*) FROM increments GROUP BY key");
            while (rows.next()) {
                missingRowCounts.merge(rows.getString(1), -rows.getInt(2), Integer::sum);
            }
        }
        missingRowCounts.values().removeIf(count -> count == 0);
        assertEquals(Map.of(), missingRowCounts);
    }
}
