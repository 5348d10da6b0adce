package io.xalog.spring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.xalog.client.LocalTransaction;
import io.xalog.client.Retries;
import io.xalog.client.XalogClient;
import io.xalog.testing.ChildProcess;
import io.xalog.testing.HookResource;
import io.xalog.testing.XalogNode;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.boot.SpringApplication;
import org.springframework.context.ConfigurableApplicationContext;

/** Two nodes and a running application. Each subclass needs its own JVM, because Narayana starts only once. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class StarterFixture {
    final List<XalogNode> servers = new ArrayList<>();
    final List<XalogClient> observers = new ArrayList<>();
    private final Map<String, String> properties = new HashMap<>();
    ConfigurableApplicationContext context;
    BookingApplication application;

    @BeforeAll
    void startApplication(@TempDir Path directory) throws Exception {
        for (String name : List.of("inventory", "billing")) {
            XalogNode server = new XalogNode(directory.resolve(name));
            XalogClient observer = XalogClient.newBuilder(server.getEndpoint()).build();
            servers.add(server);
            observers.add(observer);
            properties.put("xalog.nodes." + name + ".endpoint", server.getEndpoint());
            properties.put("xalog.nodes." + name + ".store-id", observer.getStoreId());
        }
        properties.put("xalog.narayana.node-identifier", "test");
        properties.put("xalog.narayana.log-directory", directory.resolve("log").toString());
        properties.put("xalog.trusted-resources", HookResource.class.getName());
        properties.put("xalog.retry-timeout", "1m");
        context = SpringApplication.run(BookingApplication.class, buildArguments(Map.of()));
        application = context.getBean(BookingApplication.class);
    }

    @AfterAll
    void stopApplication() {
        context.close();
        observers.forEach(XalogClient::close);
        servers.forEach(XalogNode::close);
    }

    String[] buildArguments(Map<String, String> overrides) {
        Map<String, String> merged = new HashMap<>(properties);
        merged.putAll(overrides);
        return merged.entrySet().stream().map(property -> "--" + property).toArray(String[]::new);
    }

    ConfigurableApplicationContext startContextWith(Class<?> beanClass, Map<String, String> overrides) {
        return SpringApplication.run(new Class<?>[] {BookingApplication.class, beanClass}, buildArguments(overrides));
    }

    List<String> buildJvmArguments(String nodeIdentifier) {
        return List.of(buildArguments(Map.of("xalog.narayana.node-identifier", nodeIdentifier,
                "xalog.narayana.log-directory", "log", "spring.main.lazy-initialization", "true")));
    }

    static ChildProcess startJvm(List<String> options, List<String> arguments, Path directory)
            throws Exception {
        List<String> allOptions = new ArrayList<>(List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"));
        allOptions.addAll(options);
        List<String> command = ChildProcess.buildJavaCommand(allOptions, BookingApplication.class, arguments);
        return new ChildProcess(command, directory.resolve("stderr"));
    }

    void createSailing(String sailing, long slotCount) {
        Retries.runTransaction(Duration.ofMinutes(1), () -> {
            try (LocalTransaction transaction = observers.get(0).beginTransaction()) {
                transaction.increment(sailing.getBytes(UTF_8), slotCount);
                transaction.commit();
            }
        });
    }

    void assertCounters(String sailing, long expectedFreeSlots, long expectedAmountDue) {
        assertEquals(List.of(expectedFreeSlots, expectedAmountDue), readCounters(sailing));
    }

    /** Waits for locks, for less time than Narayana's periodic recovery needs. */
    List<Long> readCounters(String sailing) {
        return Retries.callTransaction(Duration.ofSeconds(100), () -> observers.stream()
                .map(observer -> observer.get(sailing.getBytes(UTF_8)))
                .map(value -> value == null ? 0 : ByteBuffer.wrap(value).getLong())
                .toList());
    }
}
