package io.xalog.client.log;

import static io.xalog.testing.Polling.waitUntil;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.CodedInputStream;
import io.xalog.testing.ChildProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DecisionLogTest {
    private static final byte[] VALUE = {1, 2, 3};
    private static final int SNAPSHOT_OFFSET = 2 * LogFile.BLOCK_SIZE;

    /** The number of coming syncs that fail, after their data has reached the file. */
    private final AtomicInteger syncFailureCount = new AtomicInteger();
    private volatile boolean failsWithError;
    private Path path;

    @BeforeEach
    void resolvePath(@TempDir Path directory) {
        path = DecisionLog.resolveFile(directory.resolve("new/directory"), "booking/");
    }

    private DecisionLog openLog() throws IOException {
        return new DecisionLog(new LogFile(path) {
            @Override
            void syncChannel(FileChannel target) throws IOException {
                if (syncFailureCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0) {
                    if (failsWithError) {
                        throw new OutOfMemoryError("injected failure");
                    }
                    throw new IOException("injected failure");
                }
                super.syncChannel(target);
            }
        });
    }

    /** Writes one batch for each key, after the snapshot. */
    private void writeKeys(String... keys) throws IOException {
        try (DecisionLog log = openLog()) {
            for (String key : keys) {
                log.writeRecords(Map.of(key, VALUE));
            }
        }
    }

    @Test
    void otherUsersHaveNoAccessEvenToALogOfAnEarlierRelease() throws IOException {
        writeKeys("a");
        for (Path file : List.of(path, Files.createFile(Path.of(path + ".new")))) {
            Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-rw-rw-"));
        }
        writeKeys("b");
        for (Path file : List.of(path, Path.of(path + ".lock"))) {
            assertEquals("---", PosixFilePermissions.toString(Files.getPosixFilePermissions(file)).substring(6));
        }
    }

    @Test
    void otherUsersHaveNoAccessToNewDirectories() throws IOException {
        DecisionLog.openLog(path).close();
        for (Path directory : List.of(path.getParent(), path.getParent().getParent())) {
            assertEquals("---", PosixFilePermissions.toString(Files.getPosixFilePermissions(directory)).substring(6));
        }
    }

    /** The keys that a restart would find if the process died now. */
    private Set<String> readKeysFromCopy() throws IOException {
        Path copyPath = Files.copy(path, path.resolveSibling("copy"), REPLACE_EXISTING);
        try (DecisionLog copy = DecisionLog.openLog(copyPath)) {
            return copy.listRecords("").keySet();
        }
    }

    @Test
    void unsyncedRemovalsSurviveTheProcessAndTheBatchThatOverwritesThem() throws Exception {
        Semaphore unsyncedWrites = new Semaphore(0);
        AtomicReference<Set<String>> keysAfterCrash = new AtomicReference<>();
        try (DecisionLog log = new DecisionLog(new LogFile(path) {
            @Override
            void writeUnsyncedBatch(byte[] payload) throws IOException {
                super.writeUnsyncedBatch(payload);
                keysAfterCrash.set(readKeysFromCopy());
                unsyncedWrites.release();
            }
        })) {
            // The timer's sync can take a removal first.
            do {
                log.writeRecords(Map.of("a", VALUE, "b", VALUE));
                log.removeRecord("a");
            } while (!unsyncedWrites.tryAcquire(5, TimeUnit.SECONDS));
            assertEquals(Set.of("b"), keysAfterCrash.get());
            log.writeRecords(Map.of("c", VALUE));
            assertEquals(Set.of("b", "c"), readKeysFromCopy());
        }
    }

    /** The write and its truncation fail, and the heap is full while the writer formats the second failure. */
    @Test
    void writerAnswersItsCallersAfterAnOutOfMemoryErrorInItsFailureHandling() throws Exception {
        AtomicInteger allocationFailureCount = new AtomicInteger(1);
        IOException failure = new IOException() {
            private static final long serialVersionUID = 1L;

            @Override
            public String toString() {
                if (allocationFailureCount.getAndDecrement() > 0) {
                    throw new OutOfMemoryError("injected failure");
                }
                return "injected failure";
            }
        };
        try (DecisionLog log = new DecisionLog(new LogFile(path) {
            @Override
            void syncChannel(FileChannel target) throws IOException {
                if (syncFailureCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0) {
                    throw failure;
                }
                super.syncChannel(target);
            }
        })) {
            syncFailureCount.set(2);
            FutureTask<IOException> write = new FutureTask<>(
                    () -> assertThrows(IOException.class, () -> log.writeRecords(Map.of("failed", VALUE))));
            Thread thread = new Thread(write);
            thread.setDaemon(true);
            thread.start();
            assertEquals(failure, write.get(1, TimeUnit.MINUTES).getCause());
            assertEquals(Set.of(), readKeysFromCopy());
        }
    }

    @Test
    void recordsAndRemovalsSurviveRewritesAndRestarts() throws IOException {
        writeKeys("kept", "removed");
        byte[] largeValue = new byte[4 << 20];
        try (DecisionLog log = openLog()) {
            for (byte index = 1; index <= 12; index++) {
                largeValue[largeValue.length - 1] = index;
                log.writeRecords(Map.of("updated", largeValue.clone()));
            }
            log.removeRecord("removed");
        }
        assertTrue(Files.size(path) < 8L * largeValue.length);
        try (DecisionLog log = openLog()) {
            assertEquals(Set.of("kept", "updated"), log.listRecords("").keySet());
            assertArrayEquals(largeValue, log.findRecord("updated"));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 17, 20})
    void tornLastBatchIsDiscarded(int writtenByteCount) throws IOException {
        byte[] syncedContent;
        try (DecisionLog log = openLog()) {
            log.writeRecords(Map.of("first", VALUE));
            syncedContent = Files.readAllBytes(path);
            log.writeRecords(Map.of("torn", VALUE));
        }
        byte[] tornContent = Arrays.copyOf(Files.readAllBytes(path), syncedContent.length + writtenByteCount);
        System.arraycopy(syncedContent, 0, tornContent, 0, syncedContent.length);
        Files.write(path, tornContent);
        writeKeys("last");
        assertEquals(Set.of("first", "last"), readKeysFromCopy());
    }

    @ParameterizedTest
    @ValueSource(ints = {SNAPSHOT_OFFSET, SNAPSHOT_OFFSET + 4, SNAPSHOT_OFFSET + 13,
        SNAPSHOT_OFFSET + LogFile.BLOCK_SIZE + 18})
    void damageBeforeTheLastBatchIsRefused(int offset) throws IOException {
        writeKeys("first", "second");
        byte[] content = Files.readAllBytes(path);
        content[offset] ^= 1;
        Files.write(path, content);
        String message = assertThrows(UncheckedIOException.class, () -> DecisionLog.openLog(path)).getMessage();
        assertTrue(message.contains(path.toString()) && message.contains("damaged at offset"), message);
    }

    /** A power loss leaves any content in the blocks that were written since the last sync. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void tornSyncedLengthLosesNoRecordAndHidesNoDamage(int batchCount) throws IOException {
        byte[] previousContent = null;
        try (DecisionLog log = openLog()) {
            for (int index = 0; index < batchCount; index++) {
                previousContent = Files.readAllBytes(path);
                log.writeRecords(Map.of("key" + index, VALUE));
            }
        }
        byte[] content = Files.readAllBytes(path);
        for (int start = 0; start < previousContent.length; start += LogFile.BLOCK_SIZE) {
            int end = start + LogFile.BLOCK_SIZE;
            if (!Arrays.equals(previousContent, start, end, content, start, end)) {
                Arrays.fill(content, start, end, (byte) 1);
            }
        }
        Files.write(path, content);
        assertEquals(batchCount, readKeysFromCopy().size());

        Files.write(path, Arrays.copyOf(content, previousContent.length - LogFile.BLOCK_SIZE));
        assertThrows(UncheckedIOException.class, this::readKeysFromCopy);
    }

    @Test
    void damageToBothSyncedLengthsIsRefused() throws IOException {
        writeKeys("first", "second");
        byte[] content = Files.readAllBytes(path);
        content[0] ^= 1;
        content[LogFile.BLOCK_SIZE + 12] ^= 1;
        Files.write(path, content);
        String message = assertThrows(IOException.class, this::openLog).getMessage();
        assertTrue(message.contains("damaged at offset 0"), message);
    }

    /** The synced length is only a lower bound, because it may be torn. The valid batch then shows the damage. */
    @Test
    void damageBeyondTheSyncedLengthIsRefusedIfAValidBatchFollows() throws IOException {
        writeKeys();
        byte[] initialContent = Files.readAllBytes(path);
        writeKeys("first", "second");
        byte[] content = Files.readAllBytes(path);
        System.arraycopy(initialContent, 0, content, 0, SNAPSHOT_OFFSET);
        content[initialContent.length] ^= 1;
        Files.write(path, content);
        String message = assertThrows(IOException.class, this::openLog).getMessage();
        assertTrue(message.contains("damaged at offset " + initialContent.length), message);
    }

    /** The log stays open, so nothing depends on a clean stop. */
    @ParameterizedTest
    @CsvSource({"1,false", "2,false", "1,true", "2,true"})
    void lossOfTheLastSyncedBatchesIsRefused(int batchCount, boolean isTruncated) throws IOException {
        try (DecisionLog log = openLog()) {
            log.writeRecords(Map.of("first", VALUE));
            log.writeRecords(Map.of("second", VALUE));
            byte[] content = Files.readAllBytes(path);
            byte[] prefix = Arrays.copyOf(content, content.length - batchCount * LogFile.BLOCK_SIZE);
            Files.write(path, isTruncated ? prefix : Arrays.copyOf(prefix, content.length));
            String message = assertThrows(UncheckedIOException.class, this::readKeysFromCopy).getMessage();
            assertTrue(message.contains("damaged at offset " + prefix.length), message);
        }
    }

    /** A power loss leaves the content of the last sync. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damageToTheLastRecordIsRefusedAfterAPowerLoss(boolean isZeroed) throws IOException {
        AtomicReference<byte[]> syncedContent = new AtomicReference<>();
        byte[] content;
        try (DecisionLog log = new DecisionLog(new LogFile(path) {
            @Override
            void syncChannel(FileChannel target) throws IOException {
                syncedContent.set(Files.exists(path) ? Files.readAllBytes(path) : null);
            }
        })) {
            log.writeRecords(Map.of("decision", VALUE));
            content = syncedContent.get();
        }
        int batchOffset = content.length - LogFile.BLOCK_SIZE;
        if (isZeroed) {
            Arrays.fill(content, batchOffset, content.length, (byte) 0);
        } else {
            content[batchOffset + 20] ^= 1;
        }
        Files.write(path, content);
        String message = assertThrows(IOException.class, this::openLog).getMessage();
        assertTrue(message.contains("damaged at offset " + batchOffset), message);
    }

    @Test
    void zeroFilledTailHidesNeitherAFailedWriteNorALostBatch() throws IOException {
        int batchCount = 100;
        int lastBatchOffset = SNAPSHOT_OFFSET + batchCount * LogFile.BLOCK_SIZE;
        byte[] content;
        try (DecisionLog log = openLog()) {
            for (int index = 0; index < batchCount; index++) {
                log.writeRecords(Map.of("key" + index, VALUE));
            }
            content = Files.readAllBytes(path);
            assertTrue(content.length > lastBatchOffset + LogFile.BLOCK_SIZE);
            assertEquals(batchCount, readKeysFromCopy().size());
            syncFailureCount.set(1);
            assertThrows(IOException.class, () -> log.writeRecords(Map.of("failed", VALUE)));
            assertEquals(batchCount, readKeysFromCopy().size());
        }
        Arrays.fill(content, lastBatchOffset, content.length, (byte) 0);
        Files.write(path, content);
        String message = assertThrows(IOException.class, this::openLog).getMessage();
        assertTrue(message.contains("damaged at offset " + lastBatchOffset), message);
    }

    @Test
    void emptiedFileIsNotANewLog() throws IOException {
        writeKeys("first");
        Files.write(path, new byte[0]);
        assertThrows(IOException.class, this::openLog);
    }

    @Test
    void unreadableFileIsNotANewLog() throws IOException {
        Files.createDirectories(path);
        assertThrows(IOException.class, this::openLog);
    }

    /** The second failure is that of the truncation. */
    @ParameterizedTest
    @CsvSource({"1,false", "2,false", "1,true", "2,true"})
    @Timeout(value = 2, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void recordOfAFailedWriteNeverAppears(int failureCount, boolean isError) throws IOException {
        failsWithError = isError;
        try (DecisionLog log = openLog()) {
            log.writeRecords(Map.of("updated", VALUE));
            syncFailureCount.set(failureCount);
            assertThrows(IOException.class, () -> log.writeRecords(Map.of("failed", VALUE, "updated", new byte[1])));
            assertEquals(Set.of("updated"), readKeysFromCopy());
            assertArrayEquals(VALUE, log.findRecord("updated"));
            log.writeRecords(Map.of("later", VALUE));
            assertEquals(Set.of("updated", "later"), readKeysFromCopy());
        }
    }

    @Test
    void failedSyncOfTheLengthLeavesNeitherTheRecordNorDamage() throws IOException {
        AtomicInteger remainingSyncCount = new AtomicInteger();
        try (DecisionLog log = new DecisionLog(new LogFile(path) {
            @Override
            void syncChannel(FileChannel target) throws IOException {
                if (remainingSyncCount.decrementAndGet() == 0) {
                    throw new IOException("injected failure");
                }
            }
        })) {
            remainingSyncCount.set(2);
            assertThrows(IOException.class, () -> log.writeRecords(Map.of("failed", VALUE)));
            assertEquals(Set.of(), readKeysFromCopy());
            log.writeRecords(Map.of("later", VALUE));
            assertEquals(Set.of("later"), readKeysFromCopy());
        }
    }

    @Test
    @Timeout(value = 2, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void volumeThatRefusesTheLengthFailsTheWriteWithoutBlockingIt() throws IOException {
        AtomicBoolean isFull = new AtomicBoolean();
        try (DecisionLog log = new DecisionLog(new LogFile(path) {
            @Override
            void writeBatch(FileChannel target, int offset, byte[] payload) throws IOException {
                if (isFull.get() && offset < SNAPSHOT_OFFSET) {
                    throw new IOException("injected failure");
                }
                super.writeBatch(target, offset, payload);
            }
        })) {
            isFull.set(true);
            assertThrows(IOException.class, () -> log.writeRecords(Map.of("failed", VALUE)));
            assertEquals(Set.of(), readKeysFromCopy());
        }
    }

    @Test
    void failedWriteIsNotReportedWhileItMayBeOnTheDisk() throws Exception {
        try (DecisionLog log = openLog()) {
            log.writeRecords(Map.of("first", VALUE));
            syncFailureCount.set(Integer.MAX_VALUE);
            FutureTask<Void> write = new FutureTask<>(() -> {
                log.writeRecords(Map.of("failed", VALUE));
                return null;
            });
            new Thread(write).start();
            waitUntil("a repair has failed", () -> write.isDone() || syncFailureCount.get() < Integer.MAX_VALUE - 2);
            assertFalse(write.isDone());
            syncFailureCount.set(0);
            assertInstanceOf(IOException.class, assertThrows(ExecutionException.class, write::get).getCause());
            assertEquals(Set.of("first"), readKeysFromCopy());
        }
    }

    @Test
    void failedRewriteKeepsTheRecords() throws IOException {
        writeKeys("first");
        syncFailureCount.set(1);
        assertThrows(IOException.class, () -> writeKeys("failed"));
        assertEquals(Set.of("first"), readKeysFromCopy());
    }

    @Test
    void interruptedThreadWritesAndKeepsItsStatus() throws IOException {
        try (DecisionLog log = openLog()) {
            Thread.currentThread().interrupt();
            log.writeRecords(Map.of("first", VALUE));
            assertTrue(Thread.interrupted());
        }
        assertEquals(Set.of("first"), readKeysFromCopy());
    }

    /** A manager's recovery may still be reading during its shutdown. */
    @Test
    void closedLogRefusesWritesAndDoesNotAppearEmpty() throws IOException {
        DecisionLog log = openLog();
        log.writeRecords(Map.of("first", VALUE));
        log.close();
        assertThrows(IOException.class, () -> log.writeRecords(Map.of("late", VALUE)));
        assertEquals(Set.of("first"), log.listRecords("").keySet());
    }

    /** Closing a second descriptor of the lock file, as the garbage collector does, would release the first's lock. */
    @Test
    void secondOpenInOneJvmIsRefusedAndKeepsTheLock() throws Exception {
        try (DecisionLog log = openLog()) {
            String message = assertThrows(IOException.class, this::openLog).getMessage();
            assertTrue(message.contains("this JVM has already opened it"), message);
            assertAnotherJvmIsRefused(log.getPath());
        }
        openLog().close();
    }

    @Test
    void openInAnotherClassLoaderIsRefusedAndKeepsTheLock() throws Exception {
        try (DecisionLog log = openLog()) {
            assertAnotherClassLoaderIsRefused();
            System.gc();
            assertAnotherJvmIsRefused(log.getPath());
        }
    }

    /** Release 0.3.0 locks no guard file. */
    @Test
    void openBesideAnEarlierReleaseIsRefusedAndKeepsItsLock() throws Exception {
        openLog().close();
        try (FileChannel lockFile = PrivateFiles.openFile(Path.of(path + ".lock"))) {
            FileLock lock = lockFile.lock();
            assertAnotherClassLoaderIsRefused();
            System.gc();
            assertAnotherJvmIsRefused(path);
            lock.release();
        }
        openLog().close();
    }

    private void assertAnotherClassLoaderIsRefused() throws Exception {
        URL[] classPath = Stream.of(DecisionLog.class, CodedInputStream.class)
                .map(type -> type.getProtectionDomain().getCodeSource().getLocation()).toArray(URL[]::new);
        try (URLClassLoader loader = new URLClassLoader(classPath, ClassLoader.getPlatformClassLoader())) {
            Method opener = loader.loadClass(DecisionLog.class.getName()).getMethod("openLog", Path.class);
            Throwable failure = assertThrows(InvocationTargetException.class, () -> opener.invoke(null, path));
            assertTrue(failure.getCause().getMessage().contains("this JVM has already opened it"));
        }
    }

    private static void assertAnotherJvmIsRefused(Path logPath) throws Exception {
        List<String> command =
                ChildProcess.buildJavaCommand(List.of(), OpenProcess.class, List.of(logPath.toString()));
        try (ChildProcess jvm = new ChildProcess(command, logPath.resolveSibling("stderr"))) {
            String result = jvm.readUntil("result ");
            assertTrue(result.contains("another JVM has locked it"), result);
        }
    }

    static final class OpenProcess {
        private OpenProcess() {
        }

        public static void main(String[] arguments) {
            try (DecisionLog log = DecisionLog.openLog(Path.of(arguments[0]))) {
                System.out.println("result opened " + log.getPath());
            } catch (UncheckedIOException exception) {
                System.out.println("result " + exception);
            }
        }
    }
}
