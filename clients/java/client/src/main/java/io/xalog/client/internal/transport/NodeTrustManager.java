package io.xalog.client.internal.transport;

import io.grpc.netty.shaded.io.netty.util.NetUtil;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * The JDK's checks of a node's certificate, with the rule of rustls for host names. The JDK refuses every name with an
 * underscore, and accepts a common name or a partial wildcard, so a name is compared here with the DNS names.
 */
final class NodeTrustManager extends X509ExtendedTrustManager {
    private static final Integer DNS_NAME_TYPE = 2;

    private final X509ExtendedTrustManager delegate;

    NodeTrustManager(Path caFile) {
        try (InputStream input =
                PemSections.openSections(caFile, Files.readAllBytes(caFile), PemSections.CERTIFICATE_LABELS)) {
            KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
            authorities.load(null, null);
            for (Certificate authority : CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                authorities.setCertificateEntry(Integer.toString(authorities.size()), authority);
            }
            if (authorities.size() == 0) {
                throw new CertificateException("the file has no certificate");
            }
            TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(authorities);
            delegate = (X509ExtendedTrustManager) factory.getTrustManagers()[0];
        } catch (IOException | GeneralSecurityException exception) {
            throw new IllegalArgumentException(caFile + " has no valid certificates, or an invalid one", exception);
        }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        if (NetUtil.isValidIpV4Address(engine.getPeerHost()) || engine.getPeerHost().contains(":")) {
            delegate.checkServerTrusted(chain, authType, engine);
            return;
        }
        if (engine.getPeerHost().contains("_")) {
            delegate.checkServerTrusted(chain, authType);
        } else {
            // With an engine, the JDK also applies the connection's algorithm constraints.
            delegate.checkServerTrusted(chain, authType, engine);
        }
        String host = engine.getPeerHost().replaceFirst("\\.+$", "");
        // As in rustls, at least two labels must follow a wildcard.
        String wildcard = host.replaceFirst("^[^.]+(?=\\.[^.]+\\.)", "*");
        Collection<List<?>> names = chain[0].getSubjectAlternativeNames();
        if (names == null || names.stream().filter(name -> DNS_NAME_TYPE.equals(name.get(0)))
                .map(name -> (String) name.get(1))
                .noneMatch(name -> name.equalsIgnoreCase(host) || name.equalsIgnoreCase(wildcard))) {
            throw new CertificateException("the certificate has no subject alternative name matching " + host);
        }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        delegate.checkServerTrusted(chain, authType, socket);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        delegate.checkServerTrusted(chain, authType);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        delegate.checkClientTrusted(chain, authType, engine);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        delegate.checkClientTrusted(chain, authType, socket);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        delegate.checkClientTrusted(chain, authType);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return delegate.getAcceptedIssuers();
    }
}
