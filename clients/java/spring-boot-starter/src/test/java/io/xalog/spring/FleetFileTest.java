package io.xalog.spring;

import static io.xalog.testing.FleetFiles.formatStore;
import static io.xalog.testing.FleetFiles.replaceFile;
import static io.xalog.testing.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.client.Retries;
import io.xalog.client.XalogClient;
import io.xalog.testing.XalogNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.boot.SpringApplication;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.core.NestedExceptionUtils;
import org.springframework.transaction.jta.JtaTransactionManager;
import org.springframework.transaction.support.TransactionTemplate;

/** An application whose stores are in a fleet file. It needs its own JVM, because Narayana starts only once. */
class FleetFileTest {
    private static final byte[] KEY = "key".getBytes(UTF_8);

    @TempDir
    private Path directory;

    private ConfigurableApplicationContext startApplication(String... properties) {
        List<String> arguments = new ArrayList<>(List.of(properties));
        arguments.add("--xalog.narayana.node-identifier=test");
        arguments.add("--xalog.narayana.log-directory=" + directory.resolve("log"));
        return SpringApplication.run(BookingApplication.class, arguments.toArray(String[]::new));
    }

    private static String formatNode(String name, XalogNode node) {
        try (XalogClient observer = XalogClient.newBuilder(node.getEndpoint()).build()) {
            return formatStore(name, observer.getStoreId(), node.getEndpoint());
        }
    }

    @Test
    void storeFromAReloadIsUsableAndWrongPropertiesAreRefused() throws Exception {
        try (XalogNode inventory = new XalogNode(directory.resolve("inventory"));
                XalogNode billing = new XalogNode(directory.resolve("billing"))) {
            Path path = replaceFile(directory.resolve("fleet.toml"), formatNode("inventory", inventory));
            try (ConfigurableApplicationContext context = startApplication("--XALOG_FLEET=" + path)) {
                XalogNodes nodes = context.getBean(XalogNodes.class);
                replaceFile(path, formatNode("inventory", inventory) + formatNode("billing", billing));
                waitUntil("the file is reloaded", () -> nodes.getFleet().listStoreNames().contains("billing"));
                TransactionTemplate template = new TransactionTemplate(context.getBean(JtaTransactionManager.class));
                Retries.runTransaction(Duration.ofMinutes(1), () -> template.executeWithoutResult(status ->
                        List.of("inventory", "billing").forEach(name -> nodes.getSession(name).put(KEY, KEY))));
                assertArrayEquals(
                        KEY, Retries.callTransaction(Duration.ofMinutes(1), () -> nodes.getClient("billing").get(KEY)));
            }
            Map.of("--xalog.nodes.biling.lock-timeout=1s", "has no store \"biling\"",
                    "--xalog.nodes.billing.endpoint=127.0.0.1:1", "remove endpoint and store-id",
                    "--xalog.defaults.request-timeout=0s", "requestTimeout is PT0S").forEach((property, reason) -> {
                        Throwable failure = NestedExceptionUtils.getRootCause(assertThrows(RuntimeException.class,
                                () -> startApplication("--xalog.fleet-file=" + path, property)));
                        assertTrue(failure.getMessage().contains(reason), failure.toString());
                    });
        }
    }
}
