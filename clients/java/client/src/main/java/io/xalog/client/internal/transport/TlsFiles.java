package io.xalog.client.internal.transport;

import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.InputStream;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.net.ssl.SSLException;

/** The PEM files for mutual TLS. Each new connection reads them again, because a JVM outlives its certificate. */
public final class TlsFiles {
    private static final System.Logger LOGGER = System.getLogger(TlsFiles.class.getName());

    /** A certificate chain and its key, which are usable only together. */
    private record Identity(byte[] certificatePem, byte[] keyPem) {
    }

    /** context is of the latest usable identity and authorities. */
    private record State(List<ByteBuffer> contents, Identity identity, SslContext context) {
    }

    private final Path certificateFile;
    private final Path keyFile;
    private final Path caFile;
    private volatile State state;

    public TlsFiles(Path certificateFile, Path keyFile, Path caFile) {
        this.certificateFile = certificateFile;
        this.keyFile = keyFile;
        this.caFile = caFile;
        state = loadState(readContents());
    }

    SslContext getLatestContext() {
        List<ByteBuffer> contents = readContents();
        if (!contents.equals(state.contents())) {
            try {
                state = loadState(contents);
            } catch (IllegalArgumentException exception) {
                // A renewal may be writing a file, or the application may have deleted its temporary ones.
                state = reloadAuthorities(contents, state);
                LOGGER.log(Level.WARNING, "the previous TLS certificate stays in use: " + exception.getMessage());
            }
        }
        return state.context();
    }

    /** The removal of an authority takes effect even while the certificate or the key is unusable. */
    private State reloadAuthorities(List<ByteBuffer> contents, State previous) {
        try {
            return buildState(contents, previous.identity());
        } catch (IllegalArgumentException exception) {
            LOGGER.log(Level.WARNING, "the previous TLS authorities stay in use: " + exception.getMessage());
            return new State(contents, previous.identity(), previous.context());
        }
    }

    private List<ByteBuffer> readContents() {
        return List.of(readFile(certificateFile), readFile(keyFile), readFile(caFile));
    }

    /** An unreadable file is empty here, and loadState names it. */
    private static ByteBuffer readFile(Path file) {
        try {
            return ByteBuffer.wrap(Files.readAllBytes(file));
        } catch (IOException exception) {
            return ByteBuffer.allocate(0);
        }
    }

    private State loadState(List<ByteBuffer> contents) {
        for (Path file : List.of(certificateFile, keyFile, caFile)) {
            if (!Files.isReadable(file)) {
                throw new IllegalArgumentException("cannot read the TLS file " + file);
            }
        }
        return buildState(contents, new Identity(contents.get(0).array(), contents.get(1).array()));
    }

    private State buildState(List<ByteBuffer> contents, Identity identity) {
        NodeTrustManager authorities = new NodeTrustManager(caFile);
        InputStream certificateInput =
                PemSections.openSections(certificateFile, identity.certificatePem(), PemSections.CERTIFICATE_LABELS);
        InputStream keyInput = PemSections.openSections(keyFile, identity.keyPem(), PemSections.KEY_LABELS);
        try {
            SslContext context = GrpcSslContexts.forClient()
                    .keyManager(certificateInput, keyInput)
                    .trustManager(authorities)
                    .build();
            return new State(contents, identity, context);
        } catch (IllegalArgumentException | SSLException exception) {
            throw new IllegalArgumentException(certificateFile + " or " + keyFile + " is unusable: "
                    + exception.getMessage() + "; expected PEM certificates and an RSA or ECDSA key in PKCS #8, to"
                    + " which `openssl pkey -in FILE` converts other formats", exception);
        }
    }
}
