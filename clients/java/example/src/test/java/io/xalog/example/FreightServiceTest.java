package io.xalog.example;

import static io.xalog.testing.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.xalog.example.Shipment.State;
import io.xalog.records.RecordConditionException;
import io.xalog.records.Records;
import io.xalog.records.Row;
import io.xalog.testing.Ports;
import io.xalog.testing.XalogNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;
import org.springframework.context.ConfigurableApplicationContext;

class FreightServiceTest {
    private static final Duration HOUR = Duration.ofHours(1);
    private static final Pattern CALL_COUNT =
            Pattern.compile("xalog_request_duration_seconds_count\\{call=\"(\\w+)\"} (\\d+)");
    private static final List<XalogNode> NODES = new ArrayList<>();
    private static final List<URI> METRICS_URIS = new ArrayList<>();
    private static final AtomicLong LAST_ID = new AtomicLong(100);

    private static ConfigurableApplicationContext context;
    private static Records records;
    private static FreightService service;

    /** Of this test's sailing and customer. */
    private final long id = LAST_ID.incrementAndGet();
    private int requestCount;
    private Quote quote;

    @BeforeAll
    static void startApplication(@TempDir Path directory) throws IOException {
        for (String name : FreightFixture.STORE_NAMES) {
            String address = "127.0.0.1:" + Ports.findFreePort();
            NODES.add(new XalogNode(directory.resolve(name), "--metrics-listen=" + address));
            METRICS_URIS.add(URI.create("http://" + address + "/metrics"));
        }
        context = FreightFixture.startApplication(
                FreightFixture.writeFleetFile(directory, NODES.stream().map(XalogNode::getEndpoint).toList()),
                "--xalog.allow-unreplicated-stores=true", "--xalog.records.expiry-enabled=false");
        records = context.getBean(Records.class);
        service = context.getBean(FreightService.class);
    }

    @AfterAll
    static void stopApplication() {
        context.close();
        NODES.forEach(XalogNode::close);
    }

    @BeforeEach
    void createQuote() {
        records.callTransaction(transaction -> {
            transaction.insertRow(Sailing.TABLE, new Sailing(id, "Ship", true, 100, 30, 1000));
            return transaction.insertRow(Customer.TABLE, new Customer(id, "Customer", 2500, 0));
        });
        quote = service.createQuote(id, id).orElseThrow();
    }

    private String createRequestId() {
        return id + "-" + requestCount++;
    }

    private Row<Shipment> holdSlots(int teu, int kilograms, Duration duration) {
        String requestId = createRequestId();
        return service.holdSlots(requestId, quote, new Cargo(requestId, teu, kilograms), duration);
    }

    private void assertCounters(long freeTeu, long usedCredit) {
        assertEquals(freeTeu, records.findRow(Sailing.TABLE, id).orElseThrow().getValue().freeTeu());
        assertEquals(usedCredit, records.findRow(Customer.TABLE, id).orElseThrow().getValue().usedCredit());
    }

    private static void assertRefusedBy(String name, Executable call) {
        Logger logger = (Logger) LoggerFactory.getLogger("com.arjuna.ats.jta");
        ListAppender<ILoggingEvent> appender = new ListAppender<>();
        appender.start();
        logger.addAppender(appender);
        assertEquals(name, assertThrows(RecordConditionException.class, call).getName());
        logger.detachAppender(appender);
        assertEquals(List.of(), appender.list, "a refusal is no reason for a warning");
    }

    @Test
    void secondRunOfTheApplicationRepeatsTheFirst() {
        List<Object> output = new ArrayList<>();
        List<Object> secondOutput = new ArrayList<>();
        FreightApplication.runShipment(records, service, output::add);
        FreightApplication.runShipment(records, service, secondOutput::add);
        assertEquals(output, secondOutput);
        assertEquals(List.of(1800L, 1800L, -3600L),
                records.streamRows(Invoice.TABLE, "s-1").map(row -> row.getValue().amount()).toList());
        assertEquals(List.of(State.CANCELLED), service.streamShipments(42).map(Shipment::state).toList());
        assertEquals(100, records.findRow(Sailing.TABLE, 7).orElseThrow().getValue().freeTeu());
    }

    @Test
    void refusalsNameTheirFieldAndChangeNothing() {
        Row<Shipment> hold = holdSlots(10, 1, HOUR);
        Cargo cargo = new Cargo(hold.getValue().containerNumber(), 1, 1);
        assertRefusedBy("customer.usedCredit", () -> holdSlots(16, 1, HOUR));
        assertRefusedBy("sailing.freeKilograms", () -> holdSlots(1, 1000, HOUR));
        assertRefusedBy("shipment.container", () -> service.holdSlots(createRequestId(), quote, cargo, HOUR));
        service.changeTerms(id, false, 100);
        assertRefusedBy("sailing.isOpen", () -> holdSlots(1, 1, HOUR));
        service.changeTerms(id, true, 1);
        assertRefusedBy("sailing.pricePerTeu", () -> holdSlots(1, 1, HOUR));
        quote = service.createQuote(id, id).orElseThrow();
        assertRefusedBy("sailing.freeTeu", () -> holdSlots(21, 1, HOUR));
        assertCounters(20, 1000);
        assertEquals(Optional.of(hold), service.findActiveShipment(cargo.containerNumber()));

        // An amendment may use its own old slots.
        service.amendShipment(createRequestId(), hold, quote, new Cargo("other-" + id, 30, 1));
        assertRefusedBy("shipment", () -> service.confirmHold(createRequestId(), hold));
        assertCounters(0, 30);
        assertEquals(Optional.empty(), service.findActiveShipment(cargo.containerNumber()));
    }

    @Test
    void expiredHoldReturnsItsSlotsAndCannotBeConfirmed() throws Exception {
        service.confirmHold(createRequestId(), holdSlots(2, 1, Duration.ZERO));
        Row<Shipment> hold = holdSlots(5, 1, Duration.ZERO);
        records.startExpiry();
        try {
            waitUntil("the hold has expired", () -> !service.findShipment(hold.getValue().id()).get().equals(hold));
        } finally {
            records.close();
        }
        assertRefusedBy("shipment", () -> service.confirmHold(createRequestId(), hold));
        assertEquals(List.of(State.CONFIRMED, State.EXPIRED), service.streamShipments(id).map(Shipment::state)
                .toList());
        assertCounters(28, 200);
    }

    /** Execute carries the vote. It omits the decisions, for which no caller waits, and the calls of recovery. */
    @Test
    void holdAndConfirmWaitForOneRequestToEachStore() throws Exception {
        // Creates and caches the catalogs.
        for (int index = 0; index < 2; index++) {
            service.confirmHold(createRequestId(), holdSlots(1, 1, HOUR));
        }
        List<Row<Shipment>> holds = new ArrayList<>();
        assertEquals(List.of(Map.of("Execute", 10L), Map.of("Execute", 10L), Map.of("Execute", 10L)),
                countRequests(() -> IntStream.range(0, 10).forEach(index -> holds.add(holdSlots(1, 1, HOUR)))));
        assertEquals(List.of(Map.of(), Map.of("Execute", 10L), Map.of("Execute", 10L)),
                countRequests(() -> holds.forEach(hold -> service.confirmHold(createRequestId(), hold))));
    }

    private static List<Map<String, Long>> countRequests(Runnable work) throws IOException {
        List<Map<String, Long>> counts = List.of(new HashMap<>(), new HashMap<>(), new HashMap<>());
        addRequestCounts(counts, -1);
        work.run();
        addRequestCounts(counts, 1);
        counts.forEach(storeCounts -> storeCounts.entrySet().removeIf(
                entry -> entry.getValue() == 0 || !Set.of("Prepare", "Execute", "Read").contains(entry.getKey())));
        return counts;
    }

    private static void addRequestCounts(List<Map<String, Long>> counts, int sign) throws IOException {
        for (int index = 0; index < counts.size(); index++) {
            try (InputStream input = METRICS_URIS.get(index).toURL().openStream()) {
                for (Matcher matcher = CALL_COUNT.matcher(new String(input.readAllBytes(), UTF_8)); matcher.find(); ) {
                    counts.get(index).merge(matcher.group(1), sign * Long.parseLong(matcher.group(2)), Long::sum);
                }
            }
        }
    }
}
