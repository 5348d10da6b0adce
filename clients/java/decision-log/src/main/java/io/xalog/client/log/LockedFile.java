package io.xalog.client.log;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;

/**
 * A file that is locked against other JVMs and against every class loader of this one.
 *
 * <p>Closing any descriptor of a file releases the process's POSIX lock, so a second user in this JVM must not even
 * open it. It fails at a guard file instead, in the JDK's table of locks, which all class loaders share and which does
 * not depend on the operating system's lock.
 */
final class LockedFile implements Closeable {
    private final FileLock guardLock;
    private final FileLock fileLock;

    private LockedFile(FileLock guardLock, FileLock fileLock) {
        this.guardLock = guardLock;
        this.fileLock = fileLock;
    }

    /** Creates the file if necessary. */
    static LockedFile lockFile(Path path) throws IOException {
        FileLock guardLock = acquireLock(path.resolveSibling(path.getFileName() + ".guard"));
        try {
            return new LockedFile(guardLock, acquireLock(path));
        } catch (IOException | RuntimeException | Error failure) {
            guardLock.channel().close();
            throw failure;
        }
    }

    private static FileLock acquireLock(Path path) throws IOException {
        FileChannel channel = PrivateFiles.openFile(path);
        FileLock lock = null;
        try {
            lock = channel.tryLock();
        } catch (OverlappingFileLockException exception) {
            throw new IOException("this JVM has already opened it", exception);
        } finally {
            if (lock == null) {
                channel.close();
            }
        }
        if (lock == null) {
            throw new IOException("another JVM has locked it; give each JVM its own name and log directory");
        }
        return lock;
    }

    FileChannel getChannel() {
        return fileLock.channel();
    }

    @Override
    public void close() throws IOException {
        try {
            fileLock.channel().close();
        } finally {
            guardLock.channel().close();
        }
    }
}
