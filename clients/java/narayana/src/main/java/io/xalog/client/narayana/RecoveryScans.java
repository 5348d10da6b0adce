package io.xalog.client.narayana;

import com.arjuna.ats.arjuna.recovery.RecoveryManager;
import com.arjuna.ats.internal.arjuna.recovery.PeriodicRecovery;
import com.arjuna.ats.internal.arjuna.recovery.RecoveryManagerImple;
import java.lang.System.Logger.Level;
import java.lang.invoke.VarHandle;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps Narayana's scans running after a failure such as an OutOfMemoryError. It would end the scanning thread and
 * leave the status SCANNING, for whose end every later scan waits.
 */
final class RecoveryScans {
    private static final System.Logger LOGGER = System.getLogger(RecoveryScans.class.getName());
    private static final long RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final VarHandle IMPLEMENTATION = NarayanaFields.findField(RecoveryManager.class, "_theImple");
    private static final VarHandle PERIODIC_RECOVERY =
            NarayanaFields.findField(RecoveryManagerImple.class, "_periodicRecovery");
    private static final VarHandle STATE_LOCK = NarayanaFields.findField(PeriodicRecovery.class, "_stateLock");
    private static final VarHandle STATUS = NarayanaFields.findField(PeriodicRecovery.class, "_currentStatus");

    private final PeriodicRecovery recovery;
    private final Object stateLock;

    /** Requires that manager is running. */
    RecoveryScans(RecoveryManager manager) {
        recovery = (PeriodicRecovery) PERIODIC_RECOVERY.get((RecoveryManagerImple) IMPLEMENTATION.get(manager));
        stateLock = STATE_LOCK.get(recovery);
        // A first use links the access, which allocates.
        synchronized (stateLock) {
            setStatus((PeriodicRecovery.Status) STATUS.get(recovery));
        }
    }

    /** The handler runs on the failed thread, which is still alive, so Narayana's shutdown can join it. */
    void guardPeriodicThread() {
        recovery.setUncaughtExceptionHandler((thread, failure) -> {
            abortScan(failure);
            runUntilReturn(recovery);
        });
    }

    /** Runs a scan, or waits for the running one. It has no effect once the manager has terminated. */
    void runScan() {
        try {
            recovery.doWork();
        } catch (RuntimeException | Error failure) {
            abortScan(failure);
        }
    }

    private void runUntilReturn(Runnable task) {
        while (true) {
            try {
                task.run();
                return;
            } catch (RuntimeException | Error failure) {
                abortScan(failure);
            }
        }
    }

    /** Only the thread that has set the status SCANNING runs code that can fail. */
    private void abortScan(Throwable failure) {
        synchronized (stateLock) {
            setStatus(PeriodicRecovery.Status.INACTIVE);
            stateLock.notifyAll();
        }
        try {
            LOGGER.log(Level.WARNING, "a recovery scan of Narayana failed; the next one repeats its work", failure);
        } catch (RuntimeException | Error loggingFailure) {
            // The heap may still be full.
        }
        LockSupport.parkNanos(RETRY_INTERVAL_NANOS);
    }

    private void setStatus(PeriodicRecovery.Status status) {
        STATUS.set(recovery, status);
    }
}
