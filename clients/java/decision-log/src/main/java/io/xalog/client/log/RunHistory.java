package io.xalog.client.log;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;

/**
 * The runs of a transaction manager whose decisions are in one log. Each is a record in that log, so a lost log, or a
 * copy from before a run, does not claim that run's branches. The log is locked, so every other run has ended.
 */
public final class RunHistory {
    /** In hexadecimal digits. */
    public static final int RUN_ID_LENGTH = 16;
    private static final String KEY_PREFIX = "run/";
    private static final byte[] EMPTY_VALUE = new byte[0];

    /** Reads a manager's own log, as release 0.2 used it. It must throw if it cannot read every record. */
    @FunctionalInterface
    public interface PreviousLog {
        Map<String, byte[]> readRecords() throws IOException;
    }

    private final DecisionLog log;
    private final String currentRunId = HexFormat.of().toHexDigits(new SecureRandom().nextLong());

    /** Records a new run. */
    public RunHistory(DecisionLog log) {
        this.log = log;
        try {
            if (!log.isDiskless()) {
                log.writeRecords(Map.of(KEY_PREFIX + currentRunId, EMPTY_VALUE));
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception.getMessage(), exception);
        }
    }

    /**
     * Copies the records of previousLog if log is new, if isRequired, or if release 0.2 has run since and left its
     * idFile. The ID in that file starts the context of all its branches, so it counts as one run. previousLog itself
     * stays unchanged, because another JVM may share it. It may be an old copy, so a record that it lacks is no
     * evidence of a rollback, and the import adds nothing to the {@link TransactionRanges}.
     */
    public static void importPreviousLog(DecisionLog log, Path idFile, boolean isRequired, PreviousLog previousLog)
            throws IOException {
        // The file is kept, because Atomikos's does not name its manager, and another may start first.
        Path importedIdFile = Path.of(idFile + ".imported");
        if (Files.notExists(idFile)) {
            if (isRequired || log.listRecords(KEY_PREFIX).isEmpty()) {
                Map<String, byte[]> records = new HashMap<>(previousLog.readRecords());
                if (!Files.notExists(importedIdFile)) {
                    addLogId(records, Files.readAllBytes(importedIdFile));
                }
                log.writeRecords(records);
            }
            return;
        }
        try (LockedFile lockedFile = LockedFile.lockFile(idFile)) {
            Map<String, byte[]> records = new HashMap<>(previousLog.readRecords());
            addLogId(records, Channels.newInputStream(lockedFile.getChannel()).readAllBytes());
            log.writeRecords(records);
            Files.move(idFile, importedIdFile, ATOMIC_MOVE);
        }
    }

    private static void addLogId(Map<String, byte[]> records, byte[] idFileContent) {
        records.put(KEY_PREFIX + new String(idFileContent, US_ASCII).strip(), EMPTY_VALUE);
    }

    public String getCurrentRunId() {
        return currentRunId;
    }

    public boolean isEarlierRun(String runId) {
        return !runId.equals(currentRunId) && log.findRecord(KEY_PREFIX + runId) != null;
    }
}
