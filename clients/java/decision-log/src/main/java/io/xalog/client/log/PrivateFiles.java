package io.xalog.client.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** A decision log has XIDs and other resources' serialized state, so the machine's other users get no access. */
public final class PrivateFiles {
    private PrivateFiles() {
    }

    /** The umask decides the group's access. */
    private static FileAttribute<?>[] buildAttributes(Path path, String permissions) {
        if (!path.getFileSystem().supportedFileAttributeViews().contains("posix")) {
            return new FileAttribute<?>[0];
        }
        FileAttribute<?> mode = PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions));
        return new FileAttribute<?>[] {mode};
    }

    /** Opens the file for reading and writing, and creates it if necessary. */
    public static FileChannel openFile(Path path) throws IOException {
        return FileChannel.open(path, Set.of(CREATE, READ, WRITE), buildAttributes(path, "rw-rw----"));
    }

    /** Durably creates the absolute directory and its parents, where they are missing. */
    public static void createDirectories(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            createDirectories(directory.getParent());
            Files.createDirectories(directory, buildAttributes(directory, "rwxrwx---"));
            LogFile.syncDirectory(directory.getParent());
        }
    }
}
