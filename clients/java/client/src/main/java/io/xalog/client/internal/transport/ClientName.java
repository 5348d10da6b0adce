package io.xalog.client.internal.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.grpc.Metadata;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** The name under which operators see this JVM: PID@HOST/APPLICATION. */
final class ClientName {
    private static final Metadata.Key<byte[]> METADATA_KEY =
            Metadata.Key.of("xalog-client-name-bin", Metadata.BINARY_BYTE_MARSHALLER);
    private static final int MAX_BYTE_COUNT = 120;

    private ClientName() {
    }

    /** A null applicationName selects the main class or the JAR file. */
    static Metadata createMetadata(String applicationName) {
        String name = ProcessHandle.current().pid() + "@" + readHostName() + "/"
                + (applicationName == null ? parseProgramName(System.getProperty("sun.java.command", "java"))
                        : applicationName);
        ByteBuffer bytes = ByteBuffer.allocate(MAX_BYTE_COUNT);
        // The encoder stops before a character that does not fit.
        UTF_8.newEncoder().encode(CharBuffer.wrap(name), bytes, true);
        Metadata metadata = new Metadata();
        metadata.put(METADATA_KEY, Arrays.copyOf(bytes.array(), bytes.position()));
        return metadata;
    }

    /** Omits the arguments of the command, which may be secret. */
    static String parseProgramName(String command) {
        String fileName = command.split(" ", 2)[0].replaceFirst(".*[/\\\\]", "");
        return fileName.endsWith(".jar") ? fileName : fileName.substring(fileName.lastIndexOf('.') + 1);
    }

    /** InetAddress.getLocalHost would wait for a name server, which may be down. */
    private static String readHostName() {
        try {
            return Files.readString(Path.of("/proc/sys/kernel/hostname")).strip();
        } catch (IOException exception) {
            return System.getenv().getOrDefault("HOSTNAME", System.getenv().getOrDefault("COMPUTERNAME", "unknown"));
        }
    }
}
