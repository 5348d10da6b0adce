package io.xalog.recordcheck;

import static io.xalog.recordcheck.Keys.decodeText;
import static io.xalog.recordcheck.Keys.encodeText;

import io.xalog.client.KeyValueReader.Row;
import io.xalog.client.ScanOption;
import io.xalog.client.XalogClient;
import io.xalog.testing.Certificates;
import io.xalog.testing.XalogGroup;
import io.xalog.testing.XalogNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Stream;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;

/** A group of three, and a client that only reads: it has no fleet, so it finishes no transaction. */
final class Store implements AutoCloseable {
    final int index;
    final XalogGroup group;
    final String id;
    /** Null without --access-rules. */
    final AccessRules rules;
    private final XalogClient client;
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
    }

    /** certificates is null without TLS. */
    static XalogClient.Builder configureClient(String endpoint, Certificates certificates) throws IOException {
        XalogClient.Builder builder = XalogClient.newBuilder(endpoint);
        return certificates == null ? builder : builder.setTls(
                certificates.getCertificateFile(), certificates.getKeyFile(), certificates.getCaFile());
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

    void addFinalState(FinalState state) {
        Workload.scanRegisters(state.finalRead(), client, index, 0, Keys.REGISTER_COUNT);
        for (Row row : scanPrefix(Keys.getCounterPrefix(index))) {
            state.counters().put(decodeText(row.key()), Keys.decodeCounter(row.value()));
        }
        for (Row row : scanPrefix(Keys.getRowPrefix(index))) {
            String attemptId = decodeText(row.key()).substring(Keys.getRowPrefix(index).length());
            state.rowLocations().computeIfAbsent(attemptId, key -> new TreeSet<>()).add(Integer.toString(index));
        }
    }

    @Override
    public String toString() {
        return "store " + index;
    }

    @Override
    public void close() throws IOException {
        client.close();
        group.close();
        for (PowerLossVolume volume : volumes.values()) {
            volume.close();
        }
    }
}
