package io.xalog.jtacheck;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.stream.Collectors.joining;

import io.xalog.jtacheck.JvmSettings.Mode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/** One store's file of access rules. Each manager is an application, and each of its JVMs has its own subject. */
final class AccessRules {
    private final Path file;
    private final Set<String> revokedNames = new HashSet<>();

    AccessRules(Path file) throws IOException {
        this.file = file;
        Files.createDirectories(file.getParent());
        writeFile();
    }

    String getServeOption() {
        return "--access-rules=" + file;
    }

    /** The members apply it within a second, each at its own time. */
    synchronized void setRevoked(String applicationName, boolean isRevoked) throws IOException {
        if (isRevoked ? revokedNames.add(applicationName) : revokedNames.remove(applicationName)) {
            writeFile();
        }
    }

    private void writeFile() throws IOException {
        StringBuilder text = new StringBuilder();
        for (Manager manager : Manager.values()) {
            String subjects = Stream.of(Mode.values()).map(mode -> Application.getName(manager, mode))
                    .map(name -> "{ CN = \"" + (revokedNames.contains(name) ? "revoked-" : "") + name + "\" }")
                    .collect(joining(", "));
            text.append("[[application]]\nname = \"%s\"\nsubjects = [%s]\nwrite = [\"\"]\n"
                    .formatted(manager, subjects));
        }
        Files.move(Files.writeString(file.resolveSibling("rules.new"), text), file, ATOMIC_MOVE);
    }
}
