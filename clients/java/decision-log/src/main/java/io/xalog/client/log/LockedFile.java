package io.xalog.client.log;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;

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
        FileLock guardLock = acquireLock(path.resolveSibling(path.getFileName() + ".guard"), true);
        try {
            return new LockedFile(guardLock, acquireLock(path, false));
        } catch (IOException | RuntimeException | Error failure) {
            guardLock.channel().close();
            throw failure;
        }
    }

    private static FileLock acquireLock(Path path, boolean isGuard) throws IOException {
        FileChannel channel = PrivateFiles.openFile(path);
        FileLock lock = null;
        boolean mayClose = true;
        try {
            lock = channel.tryLock();
        } catch (OverlappingFileLockException exception) {
            // A client of release 0.3.0 or earlier locks the file without its guard.
            if (!isGuard) {
                mayClose = false;
                retainChannel(channel);
            }
            throw new IOException("this JVM has already opened it", exception);
        } finally {
            if (lock == null && mayClose) {
                channel.close();
            }
        }
        if (lock == null) {
            throw new IOException("another JVM has locked it; give each JVM its own name and log directory");
        }
        return lock;
    }

    /** The JDK closes an unreachable channel, and a refused deployment loses its static fields. The hook is a no-op. */
    private static void retainChannel(FileChannel channel) {
        Thread hook = new Thread(new FutureTask<>(new Thread(), channel), "xalog-retained-lock-file");
        hook.setContextClassLoader(null);
        Runtime.getRuntime().addShutdownHook(hook);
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
