package io.xalog.client.internal.transport;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.client.NodeFixture;
import io.xalog.client.XalogClient;
import io.xalog.testing.ChildProcess;
import io.xalog.testing.XalogNode;
import io.xalog.v1.ErrorCode;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TlsTest extends NodeFixture {
    private XalogNode secureNode;

    private Path getFile(String name) {
        return directory.resolve(name);
    }

    private void runOpenssl(String arguments) throws IOException {
        ChildProcess.runCommand(List.of(("openssl " + arguments).split(" ")), getFile("openssl.log"));
    }

    private void createCertificate(String name, String authority) throws IOException {
        String request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=" + name
                + " -keyout " + name + ".key -out " + name + ".pem";
        runOpenssl(authority == null ? request : request + " -CA " + authority + ".pem -CAkey " + authority + ".key"
                + " -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1,DNS:node_1.test");
    }

    private XalogClient.Builder configureTls(String endpoint, String name, String authority) {
        return configureClient(endpoint)
                .setTls(getFile(name + ".pem"), getFile(name + ".key"), getFile(authority + ".pem"));
    }

    @BeforeEach
    void startSecureNode() throws Exception {
        createCertificate("ca", null);
        createCertificate("node", "ca");
        createCertificate("client", "ca");
        secureNode = startNode("secure", "--tls-certificate", getFile("node.pem").toString(),
                "--tls-key", getFile("node.key").toString(), "--tls-ca", getFile("ca.pem").toString());
    }

    @Test
    void trustedClientCommits() throws Exception {
        useClient(configureTls(secureNode.getEndpoint(), "client", "ca"));
        preparePut();
        resource.commit(xid, false);
        assertArrayEquals(VALUE, client.get(KEY));
    }

    @Test
    void bothSidesMustPresentATrustedCertificate() throws Exception {
        createCertificate("other-ca", null);
        createCertificate("other-client", "other-ca");
        String endpoint = secureNode.getEndpoint();
        assertRejected(configureClient(endpoint), "does it require TLS?");
        assertRejected(configureTls(endpoint, "other-client", "ca"), "CERTIFICATE_REQUIRED");
        assertRejected(configureTls(endpoint, "client", "other-ca"), "valid certification path");
        assertRejected(configureTls(endpoint.replace("127.0.0.1", "localhost"), "client", "ca"), "matching localhost");
        assertRejected(configureTls(node.getEndpoint(), "client", "ca"), "not an SSL/TLS record");
    }

    @Test
    void hostNameWithAnUnderscoreMustBeInTheCertificate() throws Exception {
        createCertificate("other-ca", null);
        fetchStoreId("node_1.test", "ca");
        for (List<String> mismatch : List.of(List.of("node_2.test", "ca", "matching node_2.test"),
                List.of("node_1.test", "other-ca", "valid certification path"))) {
            String message = assertError(ErrorCode.ERROR_CODE_UNAVAILABLE,
                    () -> fetchStoreId(mismatch.get(0), mismatch.get(1))).getMessage();
            assertTrue(message.contains(mismatch.get(2)), message);
        }
    }

    @ParameterizedTest
    @CsvSource({"node_1.zone.test, DNS:*.zone.test", "NODE_1.test, DNS:node_1.TEST", "node_1.test., DNS:node_1.test",
        "node1.test, DNS:node1.test", "node1.zone.test, DNS:*.zone.test"})
    void matchingNameIsAccepted(String hostName, String alternativeName) throws Exception {
        replaceNodeCertificate(hostName, alternativeName);
        assertDoesNotThrow(() -> fetchStoreId(hostName, "ca"));
    }

    @ParameterizedTest
    @CsvSource({"node_1.test,", "node_1.test, DNS:node_1.test.other", "node_1.test, email:node_1.test",
        "node_1.rack.zone.test, DNS:*.zone.test", "node_1.zone.test, DNS:*.other.test",
        "node_1.zone.test, DNS:node*.zone.test", "zone_1.test, DNS:*.zone_1.test", "node_1, DNS:*",
        "node_1.test, DNS:*.test", "node1.rack.zone.test, DNS:*.zone.test", "node1.test, DNS:node2.test",
        "node1.test,", "node1.test, IP:127.0.0.1", "node1.test, DNS:*.test", "node1.zone.test, DNS:node*.zone.test"})
    void mismatchIsRefusedDespiteTheCommonName(String hostName, String alternativeName) throws Exception {
        replaceNodeCertificate(hostName, alternativeName);
        String message = assertError(ErrorCode.ERROR_CODE_UNAVAILABLE, () -> fetchStoreId(hostName, "ca")).getMessage();
        assertTrue(message.contains("matching " + hostName), message);
    }

    private void replaceNodeCertificate(String commonName, String alternativeName) throws Exception {
        runOpenssl("req -x509 -key node.key -out node.pem -CA ca.pem -CAkey ca.key -subj /CN=" + commonName
                + " -addext basicConstraints=CA:FALSE"
                + (alternativeName == null ? "" : " -addext subjectAltName=" + alternativeName));
        secureNode.restart();
    }

    private void fetchStoreId(String hostName, String authority) {
        TlsFiles files = new TlsFiles(getFile("client.pem"), getFile("client.key"), getFile(authority + ".pem"));
        createStub(secureNode.getEndpoint().replace("127.0.0.1", hostName),
                new ChannelFactory(files, name -> InetAddress.getAllByName("127.0.0.1"))).getStoreId();
    }

    @Test
    void newConnectionUsesRenewedFilesAndSurvivesDeletedOnes() throws Exception {
        useClient(configureTls(secureNode.getEndpoint(), "client", "ca"));
        preparePut();
        createCertificate("ca", null);
        createCertificate("node", "ca");
        createCertificate("client", "ca");
        secureNode.restart();
        waitUntilConnected(client);
        Files.delete(getFile("client.key"));
        secureNode.restart();
        waitUntilConnected(client);
        resource.commit(xid, false);
        assertArrayEquals(VALUE, client.get(KEY));
    }

    @Test
    void removedAuthorityIsRefusedWhileTheClientsOwnKeyIsUnusable() throws Exception {
        Path caFile = Files.copy(getFile("ca.pem"), getFile("client-ca.pem"));
        TlsFiles files = new TlsFiles(getFile("client.pem"), getFile("client.key"), caFile);
        Runnable connect = () -> createStub(secureNode.getEndpoint(), new ChannelFactory(files)).getStoreId();
        Files.delete(getFile("client.key"));
        connect.run();
        createCertificate("client-ca", null);
        String message = assertError(ErrorCode.ERROR_CODE_UNAVAILABLE, connect::run).getMessage();
        assertTrue(message.contains("valid certification path"), message);
    }

    private void fetchStoreIdWithCaText(String text) throws IOException {
        Files.writeString(getFile("edited-ca.pem"), text);
        fetchStoreId("node_1.test", "edited-ca");
    }

    @Test
    void everyAuthorityIsTrustedUnlessItIsCommentedOut() throws Exception {
        createCertificate("other-ca", null);
        String ownPem = Files.readString(getFile("ca.pem"));
        String otherPem = Files.readString(getFile("other-ca.pem"));
        String utf16Pem = new String(ownPem.getBytes(StandardCharsets.UTF_16LE), StandardCharsets.ISO_8859_1);
        for (String text : List.of(otherPem + ownPem.indent(2), otherPem.strip() + ownPem, otherPem + utf16Pem,
                Files.readString(getFile("client.key")) + ownPem, "#" + otherPem + ownPem,
                otherPem.replaceAll("(?m)^", "# ") + ownPem)) {
            assertDoesNotThrow(() -> fetchStoreIdWithCaText(text), text);
        }
        for (String text : List.of(otherPem + "#" + ownPem, ownPem.replaceAll("(?m)^", "# ") + otherPem)) {
            String message =
                    assertError(ErrorCode.ERROR_CODE_UNAVAILABLE, () -> fetchStoreIdWithCaText(text)).getMessage();
            assertTrue(message.contains("valid certification path"), message);
        }
    }

    @Test
    void caFileWithAnUnreadableCertificateIsRefused() throws Exception {
        String pem = Files.readString(getFile("ca.pem"));
        for (String damagedPem : List.of(pem.substring(1), pem.substring(0, 100) + "\n",
                pem.replaceFirst("\n.*\n", "\n"), pem.replace("CERTIFICATE", "TRUSTED CERTIFICATE"))) {
            for (String text : List.of(pem + damagedPem, damagedPem + pem)) {
                assertThrows(IllegalArgumentException.class, () -> fetchStoreIdWithCaText(text), text);
            }
        }
    }

    private void assertRejected(XalogClient.Builder builder, String expectedCause) throws Exception {
        useClient(builder);
        String message = assertError(ErrorCode.ERROR_CODE_UNAVAILABLE, () -> client.get(KEY)).getMessage();
        assertTrue(message.contains(expectedCause) && !message.contains("\n"), message);
    }

    @Test
    void ed25519KeyIsRefusedWithTheSupportedAlgorithms() throws Exception {
        runOpenssl("genpkey -algorithm ed25519 -out ed25519.key");
        Exception error = assertThrows(IllegalArgumentException.class, () -> configureClient(node.getEndpoint())
                .setTls(getFile("client.pem"), getFile("ed25519.key"), getFile("ca.pem")));
        assertTrue(error.getMessage().contains("RSA or ECDSA"), error.getMessage());
    }

    @Test
    void unusableFileIsNamed() throws Exception {
        runOpenssl("ec -in client.key -out sec1.key");
        for (String name : List.of("missing.key", "sec1.key")) {
            Exception error = assertThrows(IllegalArgumentException.class, () -> configureClient(node.getEndpoint())
                    .setTls(getFile("client.pem"), getFile(name), getFile("ca.pem")));
            assertTrue(error.getMessage().contains(name), error.getMessage());
        }
    }
}
