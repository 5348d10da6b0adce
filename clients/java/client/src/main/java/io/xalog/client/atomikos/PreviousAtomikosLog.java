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
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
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

    /** The records of the transactions that have committed or that another manager decides. */
    static Collection<PendingTransactionRecord> readRecords() throws IOException {
        ConfigProperties settings = Configuration.getConfigProperties();
        LogFileLock lock = new LogFileLock(settings.getLogBaseDir(), settings.getLogBaseName());
        try {
            lock.acquireLock();
        } catch (LogException exception) {
            throw new IOException(exception.getMessage(), exception);
        }
        try {
            Map<String, PendingTransactionRecord> records = new HashMap<>();
            for (Path version : listVersions()) {
                readFile(version, records);
            }
            records.values().removeIf(record -> record.state.isFinalState());
            // A subtransaction's vote is recorded too. Without its root's decision, it must not prevent the rollback.
            return PendingTransactionRecord.collectLineages(
                    record -> record.state == TxState.COMMITTING
                            || record.isForeignInDomain(settings.getTmUniqueName()),
                    records.values());
        } finally {
            lock.releaseLock();
        }
    }

    /** Identifies the content of all versions. */
    static byte[] computeDigest() throws IOException {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            for (Path version : listVersions()) {
                digest.update(Files.readAllBytes(version));
            }
            return digest.digest();
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("the JVM lacks SHA-256", exception);
        }
    }

    /** In order. A crash during a checkpoint leaves two versions, of which the later may be incomplete. */
    static List<Path> listVersions() throws IOException {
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
