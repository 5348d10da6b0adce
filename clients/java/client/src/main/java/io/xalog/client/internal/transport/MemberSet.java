package io.xalog.client.internal.transport;

import com.google.protobuf.ByteString;
import io.xalog.v1.Error;
import io.xalog.v1.ErrorCode;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The addresses at which a store's leader may be. */
public final class MemberSet {
    /** Only a fleet file replaces them, because the addresses that members report may be unreachable from here. */
    private volatile List<String> configuredAddresses;
    private List<String> reportedAddresses = List.of();
    /** The address at which the latest search has found the leader, unless that is configured. */
    private List<String> learnedLeader = List.of();
    /**
     * By store ID, the NOT_LEADER that names the leader of the highest epoch. An address may have passed from a
     * replaced member to another store, whose epochs are unrelated.
     */
    private final Map<ByteString, Error> leaderHints = new HashMap<>();
    private boolean hasFollower;

    /** endpoint is HOST:PORT, or several of those joined by +. */
    public MemberSet(String endpoint) {
        configuredAddresses = Stream.of(endpoint.split("\\+", -1)).map(String::strip).distinct().toList();
        configuredAddresses.forEach(ChannelFactory::parseEndpoint);
    }

    synchronized boolean isGroup() {
        return configuredAddresses.size() > 1 || !reportedAddresses.isEmpty() || hasFollower;
    }

    String getFirstAddress() {
        return configuredAddresses.get(0);
    }

    public List<String> getConfiguredAddresses() {
        return configuredAddresses;
    }

    /** Requires a pinned store ID, because the search for an unknown store counts these addresses. */
    public synchronized void setConfiguredAddresses(List<String> addresses) {
        configuredAddresses = addresses;
    }

    /** Omits the hints that are known to be for another store than storeId, unless that is empty. */
    public synchronized Set<String> listAddresses(ByteString storeId) {
        Set<String> addresses = new LinkedHashSet<>(configuredAddresses);
        addresses.addAll(reportedAddresses);
        listHints(storeId).forEach(hint -> addresses.add(hint.getLeaderAddress()));
        // A follower states no store before it has one, or if it runs release 0.2.
        if (leaderHints.containsKey(ByteString.EMPTY)) {
            addresses.add(leaderHints.get(ByteString.EMPTY).getLeaderAddress());
        }
        return addresses;
    }

    /** The hints of the followers of storeId, or those of any store if it is empty. */
    synchronized List<Error> listHints(ByteString storeId) {
        return leaderHints.values().stream()
                .filter(hint -> storeId.isEmpty() || hint.getStoreId().equals(storeId))
                .toList();
    }

    /** A sole voter reports no member, and may have moved from the configured address. */
    synchronized void recordMembers(List<String> memberAddresses) {
        reportedAddresses = memberAddresses.isEmpty() ? learnedLeader : memberAddresses;
    }

    synchronized void recordLeader(String address) {
        learnedLeader = configuredAddresses.contains(address) ? List.of() : List.of(address);
    }

    /** Returns whether error is NOT_LEADER. */
    boolean recordLeaderHint(Error error) {
        if (error.getCode() != ErrorCode.ERROR_CODE_NOT_LEADER) {
            return false;
        }
        synchronized (this) {
            hasFollower = true;
            if (!error.getLeaderAddress().isEmpty()) {
                leaderHints.merge(error.getStoreId(), error, (known, reported) ->
                        Long.compareUnsigned(known.getLeaderEpoch(), reported.getLeaderEpoch()) > 0 ? known : reported);
            }
        }
        return true;
    }
}
