package io.xalog.testing;

import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A process with line-based standard input and output, which is killed when this JVM exits. */
public final class ChildProcess implements AutoCloseable {
    private static final Set<ChildProcess> RUNNING = ConcurrentHashMap.newKeySet();

    static {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> RUNNING.forEach(ChildProcess::close)));
    }

    private final List<String> command;
    private final Path logFile;
    private final Process process;
    private final BufferedReader output;

    /** Standard error is appended to logFile, whose directory is the working directory. */
    public ChildProcess(List<String> command, Path logFile) throws IOException {
        this.command = command;
        this.logFile = logFile;
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(Files.createDirectories(logFile.getParent()).toFile())
                .redirectError(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
        // These would set the flags of a child xalog process.
        builder.environment().keySet().removeIf(name -> name.startsWith("XALOG_"));
        process = builder.start();
        output = process.inputReader(StandardCharsets.UTF_8);
        RUNNING.add(this);
    }

    /** Runs the command to its end and returns its standard output. */
    public static String runCommand(List<String> command, Path logFile) throws IOException {
        try (ChildProcess child = new ChildProcess(command, logFile)) {
            child.process.getOutputStream().close();
            String text = String.join("\n", child.output.lines().toList());
            if (child.waitForExit() != 0) {
                throw child.createFailure("exited with status " + child.process.exitValue());
            }
            return text;
        }
    }

    /** The command that runs mainClass with this JVM's class path. */
    public static List<String> buildJavaCommand(List<String> jvmOptions, Class<?> mainClass, List<String> arguments) {
        List<String> classPath = new ArrayList<>();
        for (String entry : System.getProperty("java.class.path").split(File.pathSeparator)) {
            classPath.add(Path.of(entry).toAbsolutePath().toString());
        }
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(jvmOptions);
        command.addAll(List.of("-cp", String.join(File.pathSeparator, classPath), mainClass.getName()));
        command.addAll(arguments);
        return command;
    }

    /** Skips lines of standard output until one starts with prefix, and returns the rest of that line. */
    public String readUntil(String prefix) throws IOException {
        for (String line = output.readLine(); line != null; line = output.readLine()) {
            if (line.startsWith(prefix)) {
                return line.substring(prefix.length());
            }
        }
        throw createFailure("ended before printing \"" + prefix + "\"");
    }

    /** Like {@link #readUntil}, for every such line until the process has ended. */
    public List<String> readRemainingLines(String prefix) {
        return output.lines().filter(line -> line.startsWith(prefix)).map(line -> line.substring(prefix.length()))
                .toList();
    }

    public void writeLine(String line) throws IOException {
        process.getOutputStream().write((line + "\n").getBytes(StandardCharsets.UTF_8));
        process.getOutputStream().flush();
    }

    public ProcessHandle getHandle() {
        return process.toHandle();
    }

    /** Sends a signal such as STOP or CONT. */
    public void sendSignal(String name) throws IOException {
        runCommand(List.of("sh", "-c", "kill -" + name + " " + process.pid()), logFile);
        // Until the thread that receives SIGSTOP is scheduled, the others still answer requests.
        while (name.equals("STOP") && process.isAlive() && !isStopped()) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
        }
    }

    private boolean isStopped() throws IOException {
        return Files.readString(Path.of("/proc/" + process.pid() + "/status")).contains("\nState:\tT");
    }

    public void checkIsAlive() {
        if (!process.isAlive()) {
            throw new UncheckedIOException(createFailure("exited with status " + process.exitValue()));
        }
    }

    private IOException createFailure(String reason) {
        try {
            return new IOException(command + " " + reason + "; standard error:\n" + Files.readString(logFile));
        } catch (IOException exception) {
            return new IOException(command + " " + reason, exception);
        }
    }

    /**
     * Returns the exit status, and keeps the interrupt status. Process.onExit would wait for any later process that has
     * the same ID.
     */
    int waitForExit() {
        boolean wasInterrupted = false;
        while (process.isAlive()) {
            try {
                process.waitFor();
            } catch (InterruptedException exception) {
                wasInterrupted = true;
            }
        }
        if (wasInterrupted) {
            Thread.currentThread().interrupt();
        }
        return process.exitValue();
    }

    /** Sends SIGKILL and waits for the exit. */
    @Override
    public void close() {
        process.destroyForcibly();
        waitForExit();
        RUNNING.remove(this);
    }
}
