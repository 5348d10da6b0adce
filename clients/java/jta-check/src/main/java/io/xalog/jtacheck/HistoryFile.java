package io.xalog.jtacheck;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** One JVM's attempts, as lines of JSON. A later line replaces an earlier one with the same ID. */
final class HistoryFile {
    private static final Gson GSON = new Gson();

    /** Unbuffered, so that a line survives SIGKILL. Unlike a channel, it stays open after an interrupt. */
    private final FileOutputStream output;

    HistoryFile(Path file) throws IOException {
        Files.createDirectories(file.getParent());
        output = new FileOutputStream(file.toFile());
    }

    /** Halts the JVM after a failure, which the workload would otherwise take for that of its transaction. */
    void appendAttempt(Attempt attempt) {
        byte[] line = (GSON.toJson(attempt) + "\n").getBytes(UTF_8);
        try {
            synchronized (output) {
                output.write(line);
            }
        } catch (IOException exception) {
            exception.printStackTrace();
            Runtime.getRuntime().halt(1);
        }
    }

    /** Ignores a last line that a kill has truncated. */
    static List<Attempt> readAttempts(Path directory) throws IOException {
        Map<String, Attempt> attempts = new LinkedHashMap<>();
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.toList()) {
                String text = Files.readString(file);
                text.substring(0, text.lastIndexOf('\n') + 1).lines().map(line -> GSON.fromJson(line, Attempt.class))
                        .forEach(attempt -> attempts.put(attempt.id, attempt));
            }
        }
        return new ArrayList<>(attempts.values());
    }
}
