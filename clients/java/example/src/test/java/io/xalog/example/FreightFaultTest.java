package io.xalog.example;

import static io.xalog.testing.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.client.XalogClient;
import io.xalog.example.Shipment.State;
import io.xalog.records.Records;
import io.xalog.records.Row;
import io.xalog.records.Table;
import io.xalog.spring.XalogNodes;
import io.xalog.testing.ChildProcess;
import io.xalog.testing.XalogGroup;
import io.xalog.testing.XalogNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.context.ConfigurableApplicationContext;

/** Kills leaders and JVMs under load, and audits every row. -Dxalog.faultRounds=N makes it longer. */
class FreightFaultTest {
    private static final int ROUND_COUNT = Integer.getInteger("xalog.faultRounds", 3);
    private static final int RESULTS_PER_PHASE = 300;
    private static final long TEU_CAPACITY = 40;
    private static final long KILOGRAM_CAPACITY = 1000;
    private static final long CREDIT_LIMIT = 100_000;

    @TempDir
    private Path directory;
    private final List<ChildProcess> processes = new ArrayList<>();
    /** By ID and revision. */
    private final Map<List<String>, Set<String>> acknowledgedRows = new ConcurrentHashMap<>();
    private final Map<String, Integer> refusalCounts = new ConcurrentHashMap<>();
    private final AtomicInteger resultCount = new AtomicInteger();
    private final AtomicInteger lastOrderNumber = new AtomicInteger();

    @Test
    void nothingIsOversoldOrBilledTwiceAndIndexesMatch() throws Exception {
        try (XalogGroup inventory = new XalogGroup(directory.resolve("inventory"));
                XalogGroup billing = new XalogGroup(directory.resolve("billing"));
                XalogGroup shipments = new XalogGroup(directory.resolve("shipments"))) {
            List<XalogGroup> groups = List.of(inventory, billing, shipments);
            Path fleetFile =
                    FreightFixture.writeFleetFile(directory, groups.stream().map(XalogGroup::getEndpoint).toList());
            try (ConfigurableApplicationContext context = FreightFixture.startApplication(fleetFile)) {
                Records records = context.getBean(Records.class);
                insertRows(records);
                runFaults(fleetFile, groups);
                // Waits for the killed JVMs' branches too, which this JVM finishes.
                waitUntil("every hold has expired",
                        () -> listValues(records, Shipment.TABLE).stream().noneMatch(row -> row.state() == State.HELD));
                auditRows(records, context.getBean(XalogNodes.class).getClient("shipments"));
            }
        }
    }

    private static void insertRows(Records records) {
        records.callTransaction(transaction -> {
            IntStream.range(0, OrderProcess.SAILING_COUNT).forEach(id -> transaction.insertRow(
                    Sailing.TABLE, new Sailing(id, "Ship", true, 100 + id % 7, TEU_CAPACITY, KILOGRAM_CAPACITY)));
            IntStream.range(0, OrderProcess.CUSTOMER_COUNT).forEach(
                    id -> transaction.insertRow(Customer.TABLE, new Customer(id, "Customer", CREDIT_LIMIT, 0)));
            return null;
        });
    }

    private void runFaults(Path fleetFile, List<XalogGroup> groups) throws Exception {
        try {
            startProcess(fleetFile);
            for (int round = 0; round < ROUND_COUNT; round++) {
                startProcess(fleetFile);
                XalogNode leader = groups.get(round % groups.size()).waitForLeader();
                waitForResults();
                leader.restart();
                waitForResults();
                processes.get(round).close();
            }
        } finally {
            processes.forEach(ChildProcess::close);
        }
    }

    private void startProcess(Path fleetFile) throws IOException {
        String firstNumber = String.valueOf(Math.max(0, lastOrderNumber.get() - 20));
        ChildProcess process = new ChildProcess(ChildProcess.buildJavaCommand(
                List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"), OrderProcess.class,
                List.of(fleetFile.toString(), firstNumber)), directory.resolve("orders.log"));
        processes.add(process);
        recordResult(process.readUntil("result "));
        new Thread(() -> {
            try {
                for (;;) {
                    recordResult(process.readUntil("result "));
                }
            } catch (IOException killed) {
                // The output has ended.
            }
        }).start();
    }

    private void recordResult(String line) {
        String[] parts = line.split(" ", 3);
        if (parts.length == 1) {
            refusalCounts.merge(line, 1, Integer::sum);
        } else if (line.endsWith("]")) {
            acknowledgedRows.computeIfAbsent(List.of(parts[0], parts[1]), key -> ConcurrentHashMap.newKeySet())
                    .add(parts[2]);
            lastOrderNumber.accumulateAndGet(Integer.parseInt(parts[0]), Math::max);
            resultCount.incrementAndGet();
        }
    }

    private void waitForResults() throws Exception {
        int expectedCount = resultCount.get() + RESULTS_PER_PHASE;
        waitUntil("the orders continue", () -> resultCount.get() >= expectedCount);
    }

    private static <T extends Record> List<T> listValues(Records records, Table<T> table) {
        return records.streamRows(table).map(Row::getValue).toList();
    }

    private static <T, K> Map<K, Long> sumByKey(List<T> rows, Function<T, K> getKey, ToLongFunction<T> getValue) {
        Map<K, Long> sums = new HashMap<>(rows.stream().collect(groupingBy(getKey, summingLong(getValue))));
        sums.values().removeIf(sum -> sum == 0);
        return sums;
    }

    private static long countKeys(XalogClient client, String keyspace) {
        return client.scan((keyspace + "/").getBytes(UTF_8), (keyspace + "0").getBytes(UTF_8)).size();
    }

    private void auditRows(Records records, XalogClient shipmentStore) {
        List<Shipment> shipments = listValues(records, Shipment.TABLE);
        List<Shipment> active = shipments.stream().filter(Shipment::isActive).toList();
        List<Sailing> sailings = listValues(records, Sailing.TABLE);
        assertTrue(sailings.stream().allMatch(sailing -> sailing.freeTeu() >= 0));
        assertEquals(sumByKey(active, Shipment::sailingId, Shipment::teu),
                sumByKey(sailings, Sailing::id, sailing -> TEU_CAPACITY - sailing.freeTeu()));
        assertEquals(sumByKey(active, Shipment::sailingId, Shipment::kilograms),
                sumByKey(sailings, Sailing::id, sailing -> KILOGRAM_CAPACITY - sailing.freeKilograms()));
        assertEquals(sumByKey(active, Shipment::customerId, Shipment::price),
                sumByKey(listValues(records, Customer.TABLE), Customer::id, Customer::usedCredit));
        assertEquals(sumByKey(shipments, Shipment::id, Shipment::getBilledAmount),
                sumByKey(listValues(records, Invoice.TABLE), Invoice::shipmentId, Invoice::amount));

        // A search finds every row, and the index has no further entry.
        assertEquals(Set.copyOf(shipments),
                records.streamRows(Shipment.BY_CUSTOMER).map(Row::getValue).collect(Collectors.toSet()));
        assertEquals(shipments.size(), countKeys(shipmentStore, "shipment.customer"));
        assertEquals(Set.copyOf(active),
                records.streamRows(Shipment.BY_CONTAINER).map(Row::getValue).collect(Collectors.toSet()));
        assertEquals(active.size(), countKeys(shipmentStore, "shipment.container"));
        assertEquals(0, countKeys(shipmentStore, "shipment.expiry"));

        // Each revision is from one request or from the expiry.
        long requestCount = shipments.stream()
                .mapToLong(shipment -> shipment.revision() + (shipment.state() == State.EXPIRED ? 0 : 1)).sum();
        assertEquals(requestCount, countKeys(shipmentStore, "request"));
        assertEquals(requestCount, countKeys(shipmentStore, "request.expiry"));
        Map<String, Shipment> shipmentsById = shipments.stream().collect(Collectors.toMap(Shipment::id, row -> row));
        acknowledgedRows.forEach((key, texts) -> {
            Shipment stored = shipmentsById.get(key.get(0));
            assertEquals(1, texts.size(), texts.toString());
            assertTrue(stored.revision() > Integer.parseInt(key.get(1)) || texts.contains(stored.toString()),
                    stored + " is stored, but " + texts + " was acknowledged");
        });

        Map<State, Long> stateCounts = sumByKey(shipments, Shipment::state, shipment -> 1);
        System.out.println("results: " + resultCount + " for " + requestCount + " requests; shipments: " + stateCounts
                + "; refusals: " + refusalCounts);
        assertEquals(Set.of(State.CONFIRMED, State.CANCELLED, State.EXPIRED), stateCounts.keySet());
        assertTrue(refusalCounts.keySet().containsAll(Set.of("sailing.freeTeu", "shipment.container")));
        assertTrue(resultCount.get() > acknowledgedRows.size(), "no request was repeated");
    }
}
