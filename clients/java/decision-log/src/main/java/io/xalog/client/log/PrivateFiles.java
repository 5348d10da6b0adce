package io.xalog.client.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** A decision log has XIDs and other resources' serialized state, so the machine's other users get no access. */
final class PrivateFiles {
    private static final FileAttribute<?> MODE =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-rw----"));

    private PrivateFiles() {
    }

    /** Opens the file for reading and writing, and creates it if necessary. The umask decides the group's access. */
    static FileChannel openFile(Path path) throws IOException {
        boolean isPosix = path.getFileSystem().supportedFileAttributeViews().contains("posix");
        return isPosix ? FileChannel.open(path, Set.of(CREATE, READ, WRITE), MODE)
                : FileChannel.open(path, CREATE, READ, WRITE);
    }
}
