package io.xalog.client.log;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * A file of checksummed batches, each of which is synced before the next is written. A batch starts at a block
 * boundary, so a torn write cannot reach an earlier one. The first two hold the synced length, and the third a
 * snapshot; all three are synced before the file gets its name. The two lengths are overwritten in turn, so one of them
 * can be torn, and so can the last batch, beyond the synced length. Any other invalid or missing batch is damage.
 * Damage beyond that length looks like a torn write, so nothing may rely on a batch before the length covers it.
 *
 * <p>A batch is a CRC-32C, the format marker, its own file offset, the payload's length and the payload.
 */
class LogFile {
    static final int BLOCK_SIZE = 4096;
    /** "XDL3" in ASCII. */
    private static final int FORMAT_MARKER = 0x58444c33;
    private static final int HEADER_SIZE = 4 * Integer.BYTES;
    private static final int SNAPSHOT_OFFSET = 2 * BLOCK_SIZE;
    private static final int REWRITE_INTERVAL_BYTES = 16 << 20;
    private static final int ZERO_FILL_BYTES = 256 << 10;
    private static final System.Logger LOGGER = System.getLogger(LogFile.class.getName());

    private final Path path;
    /** Null until this process has durably replaced the file. */
    private FileChannel channel;
    private int syncedLength;
    private int snapshotLength;
    /** The append that passes this offset writes zeros after its batch. A rarely used log never gets there. */
    private int nextFillOffset;
    /** The block with the older synced length. */
    private int nextLengthOffset;

    LogFile(Path path) {
        this.path = path.toAbsolutePath();
    }

    Path getPath() {
        return path;
    }

    /** Returns the payloads in order, or none if the file does not exist. */
    List<byte[]> readBatches() throws IOException {
        byte[] content;
        try {
            content = Files.readAllBytes(path);
        } catch (NoSuchFileException absence) {
            return List.of();
        }
        int recordedLength = Math.max(decodeSyncedLength(content, 0), decodeSyncedLength(content, BLOCK_SIZE));
        List<byte[]> payloads = new ArrayList<>();
        int validLength = recordedLength == 0 ? 0 : SNAPSHOT_OFFSET;
        byte[] payload;
        while ((payload = decodeBatch(content, validLength)) != null) {
            payloads.add(payload);
            validLength += getBatchSize(payload);
        }
        boolean isDamaged = payloads.isEmpty() || validLength < recordedLength;
        for (int offset = validLength; offset < content.length; offset += BLOCK_SIZE) {
            isDamaged |= decodeBatch(content, offset) != null;
        }
        if (isDamaged) {
            throw new IOException("it is damaged at offset " + validLength + ", and may lack a decision");
        }
        return payloads;
    }

    /** Returns 0 if the block is invalid. */
    private static int decodeSyncedLength(byte[] content, int offset) {
        byte[] payload = decodeBatch(content, offset);
        return payload == null ? 0 : ByteBuffer.wrap(payload).getInt();
    }

    /** Returns null unless a valid batch starts at offset. */
    private static byte[] decodeBatch(byte[] content, int offset) {
        if (content.length - offset < HEADER_SIZE) {
            return null;
        }
        ByteBuffer input = ByteBuffer.wrap(content).position(offset);
        int checksum = input.getInt();
        boolean hasHeader = input.getInt() == FORMAT_MARKER && input.getInt() == offset;
        int length = input.getInt();
        if (!hasHeader || length < 0 || length > input.remaining()
                || checksum != computeChecksum(content, offset, length)) {
            return null;
        }
        byte[] payload = new byte[length];
        input.get(payload);
        return payload;
    }

    private static int computeChecksum(byte[] content, int offset, int payloadLength) {
        CRC32C checksum = new CRC32C();
        checksum.update(content, offset + Integer.BYTES, HEADER_SIZE - Integer.BYTES + payloadLength);
        return (int) checksum.getValue();
    }

    private static int getBatchSize(byte[] payload) {
        return (HEADER_SIZE + payload.length + BLOCK_SIZE - 1) / BLOCK_SIZE * BLOCK_SIZE;
    }

    /** Whether {@link #rewriteFile} must succeed before the next {@link #appendBatch}. */
    boolean needsRewrite() {
        return channel == null || syncedLength - snapshotLength > REWRITE_INTERVAL_BYTES;
    }

    /** Replaces the file atomically. After a failure, either the old or the new content survives a crash. */
    void rewriteFile(byte[] snapshot) throws IOException {
        close();
        Path newPath = path.resolveSibling(path.getFileName() + ".new");
        int newLength = SNAPSHOT_OFFSET + getBatchSize(snapshot);
        Files.deleteIfExists(newPath);
        try (FileChannel newChannel = PrivateFiles.openFile(newPath)) {
            writeSyncedLength(newChannel, newLength, false);
            writeSyncedLength(newChannel, newLength, false);
            writeBatch(newChannel, SNAPSHOT_OFFSET, snapshot);
            syncChannel(newChannel);
        }
        Files.move(newPath, path, ATOMIC_MOVE);
        syncDirectory(path.getParent());
        channel = FileChannel.open(path, WRITE);
        snapshotLength = newLength;
        syncedLength = snapshotLength;
        nextFillOffset = snapshotLength + ZERO_FILL_BYTES;
    }

    /**
     * After a failure, the batch may survive a crash until it is discarded or the file is rewritten. With syncsLength,
     * a second sync makes the batch's loss detectable even after a power loss.
     */
    void appendBatch(byte[] payload, boolean syncsLength) throws IOException {
        writeBatch(channel, syncedLength, payload);
        int newLength = syncedLength + getBatchSize(payload);
        if (newLength > nextFillOffset) {
            writeZeros(newLength);
        }
        syncChannel(channel);
        writeSyncedLength(channel, newLength, syncsLength);
        syncedLength = newLength;
    }

    /**
     * Survives a crash of the process, but not of the machine. The next batch overwrites it, so it remains the only one
     * that can be torn, and a failure needs no repair.
     */
    void writeUnsyncedBatch(byte[] payload) throws IOException {
        writeBatch(channel, syncedLength, payload);
    }

    /** The sync of an overwrite, unlike that of an append, does not wait for the file system's journal. */
    private void writeZeros(int offset) {
        nextFillOffset = offset + ZERO_FILL_BYTES;
        try {
            channel.write(ByteBuffer.allocate(ZERO_FILL_BYTES), offset);
        } catch (IOException exception) {
            // The batch may have taken the volume's last block. Later batches extend the file themselves.
            LOGGER.log(Level.DEBUG, "cannot extend " + path + ": " + exception);
        }
    }

    /** The next batch's sync makes it durable before the other block is written. A failed write keeps its turn. */
    private void writeSyncedLength(FileChannel target, int length, boolean isSynced) throws IOException {
        writeBatch(target, nextLengthOffset, ByteBuffer.allocate(Integer.BYTES).putInt(length).array());
        if (isSynced) {
            syncChannel(target);
        }
        nextLengthOffset = BLOCK_SIZE - nextLengthOffset;
    }

    /** Needs no free space. After a failure only {@link #rewriteFile} helps, since a repeated sync proves nothing. */
    void discardFailedBatch() throws IOException {
        // A full volume may refuse even an overwrite, so the length is restored only if it has changed.
        if (decodeSyncedLength(Files.readAllBytes(path), nextLengthOffset) > syncedLength) {
            writeSyncedLength(channel, syncedLength, true);
        }
        syncChannel(channel.truncate(syncedLength));
    }

    /** Tests override it to inject failures. */
    void writeBatch(FileChannel target, int offset, byte[] payload) throws IOException {
        ByteBuffer batch = ByteBuffer.allocate(getBatchSize(payload));
        batch.putInt(0).putInt(FORMAT_MARKER).putInt(offset).putInt(payload.length).put(payload);
        batch.putInt(0, computeChecksum(batch.array(), 0, payload.length)).clear();
        while (batch.hasRemaining()) {
            target.write(batch, offset + batch.position());
        }
    }

    /** Includes the file's length. Tests override it to inject failures. */
    void syncChannel(FileChannel target) throws IOException {
        target.force(false);
    }

    static void syncDirectory(Path directory) throws IOException {
        // Windows cannot open a directory, and needs no sync of it.
        if (directory.getFileSystem().supportedFileAttributeViews().contains("posix")) {
            try (FileChannel directoryChannel = FileChannel.open(directory)) {
                directoryChannel.force(true);
            }
        }
    }

    void close() throws IOException {
        FileChannel openChannel = channel;
        channel = null;
        if (openChannel != null) {
            openChannel.close();
        }
    }
}
