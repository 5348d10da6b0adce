package io.xalog.client.atomikos;

import com.atomikos.icatch.config.Configuration;
import com.atomikos.icatch.provider.ConfigProperties;
import com.atomikos.persistence.imp.LogFileLock;
import com.atomikos.recovery.LogException;
import com.atomikos.recovery.PendingTransactionRecord;
import com.atomikos.recovery.TxState;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads Atomikos's own log files. Its reader takes a failed open for an empty log, and stops at a damaged line. */
final class PreviousAtomikosLog {
    private PreviousAtomikosLog() {
    }

    /** Fails if an Atomikos is using the files. */
    static Collection<PendingTransactionRecord> readRecordsExclusively() throws IOException {
        ConfigProperties settings = Configuration.getConfigProperties();
        LogFileLock lock = new LogFileLock(settings.getLogBaseDir(), settings.getLogBaseName());
        try {
            lock.acquireLock();
        } catch (LogException exception) {
            throw new IOException(exception.getMessage(), exception);
        }
        try {
            return readRecords();
        } finally {
            lock.releaseLock();
        }
    }

    /** The last record of each transaction, also of the finished ones since Atomikos's last checkpoint. */
    static Collection<PendingTransactionRecord> readRecords() throws IOException {
        while (true) {
            List<Path> versions = listVersions();
            Map<String, PendingTransactionRecord> records = new HashMap<>();
            try {
                for (Path version : versions) {
                    readFile(version, records);
                }
                return records.values();
            } catch (NoSuchFileException absence) {
                // Another Atomikos's checkpoint moves the records to a later version, so the file cannot be skipped.
                if (versions.equals(listVersions())) {
                    throw absence;
                }
            }
        }
    }

    /** The records of the unfinished transactions that have committed or that another manager decides. */
    static Collection<PendingTransactionRecord> selectDecisions(Collection<PendingTransactionRecord> records) {
        String managerName = Configuration.getConfigProperties().getTmUniqueName();
        // A subtransaction's vote is recorded too. Without its root's decision, it must not prevent the rollback.
        return PendingTransactionRecord.collectLineages(
                record -> record.state == TxState.COMMITTING || record.isForeignInDomain(managerName),
                records.stream().filter(record -> !record.state.isFinalState()).toList());
    }

    /** In order. A crash during a checkpoint leaves two versions, of which the later may be incomplete. */
    private static List<Path> listVersions() throws IOException {
        ConfigProperties settings = Configuration.getConfigProperties();
        Pattern namePattern = Pattern.compile(Pattern.quote(settings.getLogBaseName()) + "\\d+\\.log");
        try (Stream<Path> files = Files.list(Path.of(settings.getLogBaseDir()))) {
            return files.filter(file -> namePattern.matcher(file.getFileName().toString()).matches())
                    .sorted(Comparator.<Path>comparingInt(file -> file.toString().length()).thenComparing(file -> file))
                    .toList();
        }
    }

    private static void readFile(Path file, Map<String, PendingTransactionRecord> records) throws IOException {
        String[] lines = new String(Files.readAllBytes(file), Charset.defaultCharset()).split("\r?\n", -1);
        // The text after the last line separator is empty, or a write that never finished.
        for (int index = 0; index < lines.length - 1; index++) {
            try {
                PendingTransactionRecord record = PendingTransactionRecord.fromRecord(lines[index]);
                records.put(record.id, record);
            } catch (IllegalArgumentException exception) {
                throw new IOException("line " + (index + 1) + " of " + file + " is damaged", exception);
            }
        }
    }
}
