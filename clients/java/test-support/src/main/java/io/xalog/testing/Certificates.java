package io.xalog.testing;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The files for mutual TLS on localhost: an authority, and one certificate with all of xalog's roles. */
public record Certificates(Path directory) {
    static final String KEY_STORE_PASSWORD = "unused";
    private static final String REQUEST_COMMAND =
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj ";
    private static final String SIGNING_OPTIONS = " -keyout key.pem -out certificate.pem -CA ca.pem -CAkey ca.key"
            + " -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1,DNS:localhost";

    public static Certificates createFiles(Path directory) throws IOException {
        for (String command : List.of(REQUEST_COMMAND + "/CN=ca -keyout ca.key -out ca.pem",
                REQUEST_COMMAND + "/CN=xalog/OU=xalog-peer/OU=xalog-operator" + SIGNING_OPTIONS,
                // pgjdbc requires this alias.
                "openssl pkcs12 -export -name user -in certificate.pem -inkey key.pem -out key.p12 -passout pass:"
                        + KEY_STORE_PASSWORD)) {
            ChildProcess.runCommand(List.of(command.split(" ")), directory.resolve("openssl.log"));
        }
        return new Certificates(directory.toAbsolutePath());
    }

    /** A certificate of the same authority without a role, in the subdirectory commonName. */
    public Certificates createApplicationFiles(String commonName) throws IOException {
        Path subdirectory = Files.createDirectory(directory.resolve(commonName));
        for (String name : List.of("ca.pem", "ca.key")) {
            Files.copy(directory.resolve(name), subdirectory.resolve(name));
        }
        ChildProcess.runCommand(List.of((REQUEST_COMMAND + "/CN=" + commonName + SIGNING_OPTIONS).split(" ")),
                subdirectory.resolve("openssl.log"));
        return new Certificates(subdirectory);
    }

    public Path getCertificateFile() {
        return directory.resolve("certificate.pem");
    }

    public Path getKeyFile() {
        return directory.resolve("key.pem");
    }

    public Path getCaFile() {
        return directory.resolve("ca.pem");
    }

    Path getKeyStoreFile() {
        return directory.resolve("key.p12");
    }

    /** For a server or a command. */
    public List<String> listXalogOptions() {
        return List.of(
                "--tls-certificate=" + getCertificateFile(), "--tls-key=" + getKeyFile(), "--tls-ca=" + getCaFile());
    }
}
