package io.xalog.client;

import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.net.ssl.SSLException;

/** The PEM files for mutual TLS. Each new connection reads them again, because a JVM outlives its certificate. */
final class TlsFiles {
    private static final System.Logger LOGGER = System.getLogger(TlsFiles.class.getName());

    /** context is of the latest usable contents. */
    private record State(List<ByteBuffer> contents, SslContext context) {
    }

    private final Path certificateFile;
    private final Path keyFile;
    private final Path caFile;
    private volatile State state;

    TlsFiles(Path certificateFile, Path keyFile, Path caFile) {
        this.certificateFile = certificateFile;
        this.keyFile = keyFile;
        this.caFile = caFile;
        state = new State(readContents(), loadContext());
    }

    SslContext getLatestContext() {
        List<ByteBuffer> contents = readContents();
        if (!contents.equals(state.contents())) {
            try {
                state = new State(contents, loadContext());
            } catch (IllegalArgumentException exception) {
                // A renewal may be writing a file, or the application may have deleted its temporary ones.
                state = new State(contents, state.context());
                LOGGER.log(Level.WARNING, "the previous TLS files stay in use: " + exception.getMessage());
            }
        }
        return state.context();
    }

    private List<ByteBuffer> readContents() {
        return List.of(readFile(certificateFile), readFile(keyFile), readFile(caFile));
    }

    /** An unreadable file is empty here, and loadContext names it. */
    private static ByteBuffer readFile(Path file) {
        try {
            return ByteBuffer.wrap(Files.readAllBytes(file));
        } catch (IOException exception) {
            return ByteBuffer.allocate(0);
        }
    }

    private SslContext loadContext() {
        for (Path file : List.of(certificateFile, keyFile, caFile)) {
            if (!Files.isReadable(file)) {
                throw new IllegalArgumentException("cannot read the TLS file " + file);
            }
        }
        try {
            return GrpcSslContexts.forClient()
                    .keyManager(certificateFile.toFile(), keyFile.toFile())
                    .trustManager(new NodeTrustManager(caFile))
                    .build();
        } catch (IllegalArgumentException | SSLException exception) {
            throw new IllegalArgumentException(exception.getMessage() + "; expected PEM certificates and an RSA or"
                    + " ECDSA key in PKCS #8, to which `openssl pkey -in FILE` converts other formats", exception);
        }
    }
}
