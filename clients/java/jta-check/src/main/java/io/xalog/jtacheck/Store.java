package io.xalog.jtacheck;

import static io.xalog.jtacheck.Keys.decodeText;
import static io.xalog.jtacheck.Keys.encodeText;

import com.google.common.collect.Iterators;
import io.xalog.client.KeyValueReader.Row;
import io.xalog.client.LocalTransaction;
import io.xalog.client.Operations;
import io.xalog.client.Retries;
import io.xalog.client.ScanOption;
import io.xalog.client.XalogClient;
import io.xalog.testing.Certificates;
import io.xalog.testing.XalogGroup;
import io.xalog.testing.XalogNode;
import io.xalog.v1.Operation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;

/** A group of three, and a client that only reads: it has no fleet, so it finishes no transaction. */
final class Store implements AutoCloseable {
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(1);
    private static final int LOADED_REGISTERS_PER_COMMIT = 200;
    private static final int REGISTERS_PER_SCAN = 1000;

    final int index;
    final XalogGroup group;
    final String id;
    /** Null without --access-rules. */
    final AccessRules rules;
    final XalogClient client;
    private final List<XalogClient> memberClients = new ArrayList<>();
    private final Map<XalogNode, PowerLossVolume> volumes = new HashMap<>();

    /** With certificates, the members use TLS and access rules. */
    Store(int index, Path directory, List<String> serveOptions, Certificates certificates) throws Exception {
        this.index = index;
        List<String> options = new ArrayList<>(serveOptions);
        rules = certificates == null ? null : new AccessRules(directory.resolve("rules.toml"));
        if (rules != null) {
            options.addAll(certificates.listXalogOptions());
            options.add(rules.getServeOption());
        }
        group = new XalogGroup(directory, options, NetworkProxy.MEMBER_HOST);
        client = configureClient(group.getEndpoint(), certificates).build();
        id = client.getStoreId();
        for (String address : group.getEndpoint().split("\\+")) {
            memberClients.add(configureClient(address, certificates).setStoreId(id).build());
        }
    }

    /** certificates is null without TLS. */
    static XalogClient.Builder configureClient(String endpoint, Certificates certificates) throws IOException {
        XalogClient.Builder builder = XalogClient.newBuilder(endpoint);
        return certificates == null ? builder : builder.setTls(
                certificates.getCertificateFile(), certificates.getKeyFile(), certificates.getCaFile());
    }

    XalogClient chooseFeedClient(Random random) {
        return random.nextBoolean() ? client : memberClients.get(random.nextInt(memberClients.size()));
    }

    /** Writes 40% of them twice, in scattered order, so that the cleaner is about to start. */
    void loadColdRegisters(int registerCount) {
        IntStream indexes =
                IntStream.concat(IntStream.range(0, registerCount), new Random(index).ints(registerCount * 2L / 5, 0,
                        Math.max(registerCount, 1)));
        Iterator<String> keys =
                indexes.mapToObj(offset -> Keys.getRegisterKey(index, Keys.REGISTER_COUNT + offset)).iterator();
        Iterators.partition(keys, LOADED_REGISTERS_PER_COMMIT).forEachRemaining(
                batch -> Retries.runTransaction(RETRY_TIMEOUT, () -> writeInitialVersions(batch)));
    }

    private void writeInitialVersions(List<String> keys) {
        try (LocalTransaction transaction = client.beginTransaction()) {
            transaction.execute(keys.stream()
                    .map(key -> Operations.put(encodeText(key), Keys.encodeVersion(key, Attempt.INITIAL_VERSION)))
                    .toArray(Operation[]::new));
            transaction.commit();
        }
    }

    void moveToVolumes() throws Exception {
        for (XalogNode member : group.getMembers()) {
            volumes.put(member, new PowerLossVolume(member.getDataDirectory().resolveSibling("volume")));
            member.kill();
            volumes.get(member).moveIntoVolume(member.getDataDirectory());
            member.start();
            group.waitForLeader();
        }
    }

    /** Requires {@link #moveToVolumes}, and that member is not running. */
    void dropUnsyncedWrites(XalogNode member) throws IOException {
        volumes.get(member).dropUnsyncedWrites();
    }

    /** The segments that the cleaner has removed, and that the leader still keeps for feeds. */
    long countHistorySegments() throws Exception {
        try (Stream<Path> files = Files.list(group.waitForLeader().getDataDirectory().resolve("log"))) {
            return files.filter(file -> file.toString().endsWith(".history")).count();
        }
    }

    List<Integer> listPorts() {
        return group.getMembers().stream().map(member -> Integer.valueOf(member.getEndpoint().split(":")[1])).toList();
    }

    /** Throws XalogException while an attempt of the run has an undecided write. */
    void checkRowsAreReadable(String runName) {
        scanPrefix(Keys.getRowPrefix(index) + runName + "/");
    }

    private List<Row> scanPrefix(String prefix) {
        return client.scan(encodeText(prefix), encodeText(prefix + "~"), ScanOption.READ_COMMITTED);
    }

    List<String> listInDoubtBranches() throws XAException {
        return Stream.of(client.createSession().getXAResource().recover(XAResource.TMSTARTRSCAN))
                .map(xid -> xid + " on store " + index).toList();
    }

    /** Scans one range at a time, because parallel scans of large values exceed --branch-memory. */
    Map<String, String> readRegisters(int registerCount) {
        Map<String, String> versions = new HashMap<>();
        for (int startIndex = 0; startIndex < registerCount; startIndex += REGISTERS_PER_SCAN) {
            versions.putAll(scanRegisters(startIndex, Math.min(startIndex + REGISTERS_PER_SCAN, registerCount)));
        }
        return versions;
    }

    void addFinalState(FinalState state) {
        for (Row row : scanPrefix(Keys.getCounterPrefix(index))) {
            state.counters().put(decodeText(row.key()), Keys.decodeCounter(row.value()));
        }
        for (Row row : scanPrefix(Keys.getRowPrefix(index))) {
            String attemptId = decodeText(row.key()).substring(Keys.getRowPrefix(index).length());
            state.rowLocations().computeIfAbsent(attemptId, key -> new TreeSet<>()).add(Integer.toString(index));
        }
    }

    private Map<String, String> scanRegisters(int startIndex, int endIndex) {
        return Retries.callTransaction(
                RETRY_TIMEOUT, () -> Workload.scanRegisters(client, index, startIndex, endIndex));
    }

    @Override
    public String toString() {
        return "store " + index;
    }

    @Override
    public void close() throws IOException {
        client.close();
        memberClients.forEach(XalogClient::close);
        group.close();
        for (PowerLossVolume volume : volumes.values()) {
            volume.close();
        }
    }
}
