package io.xalog.benchmark;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** A child of this JVM's control group that caps memory, the page cache included. Needs root. */
final class MemoryLimit implements AutoCloseable {
    private final Path directory;
    private final Path limitFile;

    MemoryLimit() throws IOException {
        List<String> membership = Files.readAllLines(Path.of("/proc/self/cgroup"));
        Optional<String> version1Path = findPath(membership, ":memory:").map(path -> "memory" + path);
        Path parent = Path.of("/sys/fs/cgroup", version1Path.or(() -> findPath(membership, "::")).orElseThrow());
        directory = Files.createTempDirectory(parent, "xalog-benchmark");
        limitFile = directory.resolve(version1Path.isPresent() ? "memory.limit_in_bytes" : "memory.max");
    }

    private static Optional<String> findPath(List<String> membership, String controller) {
        return membership.stream().filter(line -> line.contains(controller)).map(line -> line.split(controller, 2)[1])
                .findFirst();
    }

    /** Evicts the pages that exceed limitBytes. */
    void setLimit(long limitBytes) throws IOException {
        Files.writeString(limitFile, Long.toString(limitBytes));
    }

    /** Pages that the server has already used are not counted, so it must not have loaded its data yet. */
    void addServer(ProcessHandle server) throws IOException {
        addProcess(server);
        for (ProcessHandle process : server.descendants().toList()) {
            addProcess(process);
        }
    }

    private void addProcess(ProcessHandle process) throws IOException {
        try {
            Files.writeString(directory.resolve("cgroup.procs"), Long.toString(process.pid()));
        } catch (IOException exception) {
            if (process.isAlive()) {
                throw exception;
            }
        }
    }

    /** Its processes must have exited. */
    @Override
    public void close() throws IOException {
        Files.delete(directory);
    }
}
