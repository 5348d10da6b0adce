package io.xalog.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;

/**
 * The random ID of a transaction manager's log, in a file beside it, and the ID of this run on that log.
 * The file stays locked, so every other run on the log has ended.
 */
final class LogIdentity {
    private final FileChannel lockedFile;
    private final ByteString logPrefix;
    private final ByteString context;

    private LogIdentity(FileChannel lockedFile, String logId) {
        this.lockedFile = lockedFile;
        logPrefix = ByteString.copyFromUtf8(logId + "/");
        context = logPrefix.concat(ByteString.copyFromUtf8(createId()));
    }

    static LogIdentity openFile(Path file) throws IOException {
        Path directory = file.toAbsolutePath().getParent();
        if (!Files.isDirectory(directory)) {
            Files.createDirectories(directory);
        }
        FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE);
        try {
            if (channel.tryLock() == null) {
                throw new IOException("another JVM has locked it; give each JVM its own name and log directory");
            }
            return new LogIdentity(channel, readOrCreateId(channel, directory));
        } catch (IOException exception) {
            channel.close();
            throw exception;
        }
    }

    private static String readOrCreateId(FileChannel channel, Path directory) throws IOException {
        if (channel.size() == 0) {
            channel.write(ByteBuffer.wrap((createId() + "\n").getBytes(US_ASCII)), 0);
        }
        channel.force(true);
        // Windows cannot open a directory, and needs no sync of it.
        if (directory.getFileSystem().supportedFileAttributeViews().contains("posix")) {
            try (FileChannel directoryChannel = FileChannel.open(directory)) {
                directoryChannel.force(true);
            }
        }
        String logId = new String(Channels.newInputStream(channel).readAllBytes(), US_ASCII).strip();
        if (!logId.matches("\\p{XDigit}{16}")) {
            throw new IOException("its content is not 16 hexadecimal digits");
        }
        return logId;
    }

    private static String createId() {
        return HexFormat.of().toHexDigits(new SecureRandom().nextLong());
    }

    /** The coordinator_context of this run's branches: LOG_ID/RUN_ID. */
    ByteString getContext() {
        return context;
    }

    boolean isSameLog(ByteString branchContext) {
        return branchContext.startsWith(logPrefix);
    }

    boolean isEarlierRun(ByteString branchContext) {
        return isSameLog(branchContext) && !branchContext.equals(context);
    }

    void close() throws IOException {
        lockedFile.close();
    }
}
