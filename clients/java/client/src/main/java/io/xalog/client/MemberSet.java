package io.xalog.client;

import io.xalog.v1.Error;
import io.xalog.v1.ErrorCode;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The addresses at which a store's leader may be. */
final class MemberSet {
    /** Never dropped, because the addresses that members report may be unreachable from here. */
    private final List<String> configuredAddresses;
    private List<String> reportedAddresses = List.of();
    /** The NOT_LEADER that names the leader of the highest epoch. */
    private Error leaderHint;
    private boolean hasFollower;

    /** endpoint is HOST:PORT, or several of those joined by +. */
    MemberSet(String endpoint) {
        configuredAddresses = Stream.of(endpoint.split("\\+", -1)).map(String::strip).distinct().toList();
        configuredAddresses.forEach(ChannelFactory::parseEndpoint);
    }

    synchronized boolean isGroup() {
        return configuredAddresses.size() > 1 || !reportedAddresses.isEmpty() || hasFollower;
    }

    String getFirstAddress() {
        return configuredAddresses.get(0);
    }

    synchronized Set<String> listAddresses() {
        Set<String> addresses = new LinkedHashSet<>(configuredAddresses);
        addresses.addAll(reportedAddresses);
        if (leaderHint != null) {
            addresses.add(leaderHint.getLeaderAddress());
        }
        return addresses;
    }

    synchronized List<String> listUnreportedAddresses() {
        return configuredAddresses.stream().filter(address -> !reportedAddresses.contains(address)).toList();
    }

    synchronized boolean isHintedLeader(String address) {
        return leaderHint != null && leaderHint.getLeaderAddress().equals(address);
    }

    synchronized void recordMembers(List<String> memberAddresses) {
        reportedAddresses = memberAddresses;
    }

    /** Returns whether error is NOT_LEADER. */
    boolean recordLeaderHint(Error error) {
        if (error.getCode() != ErrorCode.ERROR_CODE_NOT_LEADER) {
            return false;
        }
        synchronized (this) {
            hasFollower = true;
            boolean isLatest = leaderHint == null
                    || Long.compareUnsigned(leaderHint.getLeaderEpoch(), error.getLeaderEpoch()) <= 0;
            if (isLatest && !error.getLeaderAddress().isEmpty()) {
                leaderHint = error;
            }
        }
        return true;
    }
}
