package io.xalog.jtacheck;

import io.xalog.testing.ChildProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A private ext4 volume on a loop device that can lose its unsynced writes. Needs root and xfs_io. */
final class PowerLossVolume implements AutoCloseable {
    private final Path directory;
    private final Path image;

    PowerLossVolume(Path mountPoint) throws IOException {
        directory = Files.createDirectories(mountPoint).toRealPath();
        image = Files.createFile(Path.of(directory + ".img"));
        runCommand("truncate", "--size=3G", image.toString());
        runCommand("mkfs.ext4", "-q", "-O", "has_journal", "-E", "lazy_journal_init=1", image.toString());
        mountVolume();
    }

    private String runCommand(String... command) throws IOException {
        return ChildProcess.runCommand(List.of(command), Path.of(directory + ".log"));
    }

    private void mountVolume() throws IOException {
        runCommand("mount", "-o", "loop,noinit_itable", image.toString(), directory.toString());
    }

    /** Moves source into the volume, durably, and leaves a symbolic link at its path. */
    void moveIntoVolume(Path source) throws IOException {
        runCommand("mv", source.toString(), directory.toString());
        runCommand("sync", "--file-system", directory.toString());
        Files.createSymbolicLink(source, directory.resolve(source.getFileName()));
    }

    /** Requires that no process has a file open on the volume. */
    void dropUnsyncedWrites() throws IOException {
        // If the volume were not mounted, the shutdown would stop the file system that contains directory.
        String device = runCommand("findmnt", "--noheadings", "--output=SOURCE", "--mountpoint", directory.toString());
        if (!runCommand("losetup", "--noheadings", "--output=BACK-FILE", device).equals(image.toString())) {
            throw new IOException(directory + " is not a mount of " + image);
        }
        runCommand("xfs_io", "-x", "-c", "shutdown", directory.toString());
        close();
        mountVolume();
    }

    @Override
    public void close() throws IOException {
        runCommand("umount", directory.toString());
    }
}
