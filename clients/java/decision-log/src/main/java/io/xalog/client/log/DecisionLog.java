package io.xalog.client.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * The durable map in which a transaction manager keeps its records. It is not for applications.
 *
 * <p>A manager rolls back when it finds no record, and also when it cannot write one. So a record whose write returned
 * survives every crash, one whose write threw never appears, and a write that can guarantee neither keeps waiting.
 * The managers' own logs break both rules; see journal/java-decision-log.md.
 */
public final class DecisionLog implements AutoCloseable {
    /**
     * With this system property, the log has no file and refuses every write, so that no transaction can prepare. A JVM
     * then needs neither a directory nor a name. Off by default, because it excludes a second resource and forgets the
     * stores' history points. See journal/java-single-resource.md.
     */
    public static final String DISKLESS_PROPERTY = "xalog.diskless";
    private static final System.Logger LOGGER = System.getLogger(DecisionLog.class.getName());
    private static final long REPAIR_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long ALLOCATION_RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long SYNC_INTERVAL_MILLIS = 100;

    /** A null value removes its key. */
    private record Update(Map<String, byte[]> changes, boolean needsSync, CompletableFuture<Void> completion) {
    }

    /** Both are null in a diskless log. */
    private final LogFile file;
    private final LockedFile lockedFile;
    /** Has a record only once it is durable. Reads do no I/O, so no error can make a record appear absent. */
    private final Map<String, byte[]> records = new ConcurrentHashMap<>();
    private final BlockingQueue<Update> updates = new LinkedBlockingQueue<>();
    private final List<Consumer<Map<String, byte[]>>> changeSources = new CopyOnWriteArrayList<>();
    /** Does all writes, because the interruption of a caller would close the channel in the middle of one. */
    private final ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor(task -> {
        Thread thread = new Thread(task, "xalog-decision-log");
        thread.setDaemon(true);
        return thread;
    });
    /** The updates that are being written. Only the writer uses it. */
    private final List<Update> batch = new ArrayList<>();
    /** The removals that the next synced batch must repeat; each value is null. Only the writer uses it. */
    private final Map<String, byte[]> unsyncedRemovals = new HashMap<>();

    DecisionLog(LogFile file) throws IOException {
        this.file = file;
        PrivateFiles.createDirectories(file.getPath().getParent());
        lockedFile = LockedFile.lockFile(file.getPath().resolveSibling(file.getPath().getFileName() + ".lock"));
        try {
            for (byte[] payload : file.readBatches()) {
                decodeChanges(payload);
            }
            // The last batch may be only in the page cache, and recovery must not act on it before it is durable.
            file.rewriteFile(encodeChanges(records));
        } catch (IOException exception) {
            lockedFile.close();
            throw exception;
        }
        writer.scheduleWithFixedDelay(
                () -> writeQueuedUpdates(true), SYNC_INTERVAL_MILLIS, SYNC_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    private DecisionLog() {
        file = null;
        lockedFile = null;
        writer.shutdown();
    }

    public static boolean isDisklessJvm() {
        return Boolean.getBoolean(DISKLESS_PROPERTY);
    }

    public boolean isDiskless() {
        return file == null;
    }

    /** Each manager's name has a file of its own, so JVMs may share a directory, or start from a copy of one. */
    public static Path resolveFile(Path directory, String managerName) {
        // Path has already replaced the two slashes of a URL by one.
        if (directory.toString().matches("[A-Za-z][A-Za-z0-9+.-]+:(/.*)?")) {
            throw new IllegalArgumentException(
                    "the log directory " + directory + " is a URL; expected a path on a local volume");
        }
        return directory.resolve("xalog-" + URLEncoder.encode(managerName, UTF_8) + ".decisions").toAbsolutePath();
    }

    /** Creates the file if necessary. The log stays locked against other JVMs until it is closed. */
    public static DecisionLog openLog(Path path) {
        if (isDisklessJvm() && Files.exists(path)) {
            throw new IllegalStateException(DISKLESS_PROPERTY + " is set, so the decisions in " + path + " would never"
                    + " be delivered; unset it, or delete that file once none of its branches is in doubt");
        }
        try {
            return isDisklessJvm() ? new DecisionLog() : new DecisionLog(new LogFile(path));
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot open the decision log " + path + ": " + exception, exception);
        }
    }

    /** Null in a diskless log. */
    public Path getPath() {
        return isDiskless() ? null : file.getPath();
    }

    /** Returns null if the key has no record. */
    public byte[] findRecord(String key) {
        return records.get(key);
    }

    /** The records whose keys start with keyPrefix, by the rest of the key. */
    public Map<String, byte[]> listRecords(String keyPrefix) {
        return records.entrySet().stream()
                .filter(entry -> entry.getKey().startsWith(keyPrefix))
                .collect(Collectors.toMap(entry -> entry.getKey().substring(keyPrefix.length()), Map.Entry::getValue,
                        (earlier, later) -> later));
    }

    /** Writes all of the records durably, or throws and never writes any. Ignores interruption. */
    public void writeRecords(Map<String, byte[]> newRecords) throws IOException {
        if (isDiskless()) {
            throw new IOException(DISKLESS_PROPERTY + " is set, so a transaction can have only one resource, such as a"
                    + " FleetSession's; to use more, unset it and give the manager a name and a log directory");
        }
        CompletableFuture<Void> completion = submitUpdate(newRecords, true);
        while (true) {
            try {
                completion.join();
                return;
            } catch (CompletionException exception) {
                throw new IOException("cannot write to the decision log " + getPath() + ": " + exception.getCause(),
                        exception.getCause());
            } catch (OutOfMemoryError | RejectedExecutionException failure) {
                // The wait allocates, and in a ForkJoinPool it needs a spare thread. The records may still be written.
                LockSupport.parkNanos(ALLOCATION_RETRY_INTERVAL_NANOS);
            }
        }
    }

    /**
     * Does not wait, and shares the sync of a later write, within 100 ms. So the record may reappear after a crash, and
     * recovery then repeats its decision.
     */
    public void removeRecord(String key) {
        if (records.remove(key) != null) {
            submitUpdate(Collections.singletonMap(key, null), false);
        }
    }

    /**
     * Lets source add changes to every batch, and starts one every 100 ms if it has any. A record is therefore never
     * durable before the state that source had at its write.
     */
    public void addChangeSource(Consumer<Map<String, byte[]>> source) {
        changeSources.add(source);
    }

    /** Completes when every earlier update has been written or has failed. */
    public CompletableFuture<Void> flushUpdates() {
        return submitUpdate(Map.of(), true).exceptionally(failure -> null);
    }

    private synchronized CompletableFuture<Void> submitUpdate(Map<String, byte[]> changes, boolean needsSync) {
        if (writer.isShutdown()) {
            return CompletableFuture.failedFuture(new IOException("it is closed"));
        }
        Update update = new Update(changes, needsSync, new CompletableFuture<>());
        // In this order, so that an OutOfMemoryError leaves no update queued. The task waits for this monitor.
        writer.execute(() -> writeQueuedUpdates(false));
        updates.add(update);
        return update.completion();
    }

    /** All updates that arrived during the previous sync share the next. forcesSync syncs even without a request. */
    private void writeQueuedUpdates(boolean forcesSync) {
        Map<String, byte[]> changes = null;
        boolean isAppendStarted = false;
        try {
            synchronized (this) {
                updates.drainTo(batch);
            }
            if (batch.isEmpty() && !forcesSync) {
                return;
            }
            changes = new HashMap<>(unsyncedRemovals);
            boolean needsSync = forcesSync || file.needsRewrite();
            // No decision depends on removals or on the sources' changes alone.
            boolean syncsLength = false;
            for (Update update : batch) {
                changes.putAll(update.changes());
                needsSync |= update.needsSync();
                syncsLength |= update.needsSync() && !update.changes().isEmpty();
            }
            Map<String, byte[]> payload = needsSync ? changes : new HashMap<>(changes);
            for (Consumer<Map<String, byte[]>> source : changeSources) {
                source.accept(payload);
            }
            if (!needsSync) {
                unsyncedRemovals.putAll(changes);
                file.writeUnsyncedBatch(encodeChanges(payload));
            } else if (!changes.isEmpty()) {
                if (file.needsRewrite()) {
                    file.rewriteFile(encodeChanges(records));
                }
                isAppendStarted = true;
                file.appendBatch(encodeChanges(changes), syncsLength);
                unsyncedRemovals.clear();
            }
        } catch (IOException | RuntimeException | Error failure) {
            if (isAppendStarted) {
                discardFailedBatch();
            }
            logFailure(batch.isEmpty() ? Level.DEBUG : Level.WARNING, false, failure);
            completeBatch(null, failure);
            return;
        }
        completeBatch(changes, null);
    }

    /**
     * Requires either the durable changes or the failure. A JVM may survive an OutOfMemoryError on this thread, and
     * nothing else would end the callers' waits.
     */
    private void completeBatch(Map<String, byte[]> changes, Throwable failure) {
        for (boolean isApplied = failure != null;; LockSupport.parkNanos(ALLOCATION_RETRY_INTERVAL_NANOS)) {
            try {
                if (!isApplied) {
                    for (Map.Entry<String, byte[]> change : changes.entrySet()) {
                        applyChange(change.getKey(), change.getValue());
                    }
                    isApplied = true;
                }
                for (Update update : batch) {
                    if (failure == null) {
                        update.completion().complete(null);
                    } else {
                        update.completion().completeExceptionally(failure);
                    }
                }
                batch.clear();
                return;
            } catch (OutOfMemoryError error) {
                // Both steps are idempotent.
            }
        }
    }

    /** The batch may be on the disk, so its callers must not roll back until this returns. */
    private void discardFailedBatch() {
        for (boolean isFirstAttempt = true;; isFirstAttempt = false) {
            try {
                if (isFirstAttempt) {
                    file.discardFailedBatch();
                } else {
                    file.rewriteFile(encodeChanges(records));
                }
                return;
            } catch (IOException | RuntimeException | Error failure) {
                logFailure(Level.ERROR, true, failure);
                LockSupport.parkNanos(REPAIR_INTERVAL_NANOS);
            }
        }
    }

    private void logFailure(Level level, boolean isDiscardFailure, Throwable failure) {
        try {
            LOGGER.log(level, isDiscardFailure
                    ? "commits wait until the decision log " + getPath() + " can discard a failed write: " + failure
                    : "cannot write to the decision log " + getPath() + ": " + failure);
        } catch (RuntimeException | Error loggingFailure) {
            // The batch must still be completed, also while the heap is full.
        }
    }

    private void applyChange(String key, byte[] value) {
        if (value == null) {
            records.remove(key);
        } else {
            records.put(key, value);
        }
    }

    private static byte[] encodeChanges(Map<String, byte[]> changes) throws IOException {
        ByteArrayOutputStream payload = new ByteArrayOutputStream();
        CodedOutputStream output = CodedOutputStream.newInstance(payload);
        for (Map.Entry<String, byte[]> change : changes.entrySet()) {
            output.writeStringNoTag(change.getKey());
            output.writeBoolNoTag(change.getValue() != null);
            if (change.getValue() != null) {
                output.writeByteArrayNoTag(change.getValue());
            }
        }
        output.flush();
        return payload.toByteArray();
    }

    private void decodeChanges(byte[] payload) throws IOException {
        for (CodedInputStream input = CodedInputStream.newInstance(payload); !input.isAtEnd();) {
            applyChange(input.readString(), input.readBool() ? input.readByteArray() : null);
        }
    }

    /** Finishes the queued updates. Later writes fail, and the records stay readable. */
    @Override
    public void close() {
        CompletableFuture<Void> closure;
        synchronized (this) {
            if (writer.isShutdown()) {
                return;
            }
            closure = CompletableFuture.runAsync(this::closeFiles, writer);
            writer.shutdown();
        }
        closure.join();
    }

    /** The writer's last task, so nothing is written after the lock is released. */
    private void closeFiles() {
        writeQueuedUpdates(true);
        try (lockedFile) {
            file.close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
