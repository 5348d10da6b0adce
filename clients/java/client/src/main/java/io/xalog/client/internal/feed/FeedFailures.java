package io.xalog.client.internal.feed;

import io.xalog.client.XalogException;
import io.xalog.client.internal.Failures;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.GroupAddresses;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Combines the members' failures to continue a change feed from one position. A consumer discards its copy after
 * HISTORY_EXPIRED, so that needs the answer of every member that may have the records.
 */
public final class FeedFailures {
    private final List<String> configuredAddresses;
    /** By address, HISTORY_EXPIRED or DATA_CORRUPTED. */
    private final Map<String, XalogException> refusals = new LinkedHashMap<>();
    /** By address, the latest other failure. */
    private final Map<String, XalogException> otherFailures = new LinkedHashMap<>();
    private XalogException lastFailure;

    public FeedFailures(List<String> configuredAddresses) {
        this.configuredAddresses = configuredAddresses;
    }

    /** Throws failure if no other member can answer differently. */
    public void recordFailure(String address, XalogException failure) {
        lastFailure = failure;
        ErrorCode code = failure.getCode();
        if (code == ErrorCode.ERROR_CODE_HISTORY_EXPIRED || code == ErrorCode.ERROR_CODE_DATA_CORRUPTED) {
            refusals.put(address, failure);
        } else if (code == ErrorCode.ERROR_CODE_STALE_STORE || failure.isRetryable()) {
            otherFailures.put(address, failure);
        } else {
            throw failure;
        }
    }

    public boolean hasRefusal() {
        return !refusals.isEmpty();
    }

    private boolean isStaleStore(String address) {
        XalogException failure = otherFailures.get(address);
        return failure != null && failure.getCode() == ErrorCode.ERROR_CODE_STALE_STORE;
    }

    /** False for a member of 0.3.0, and for one address, whose feed reads from no other member. */
    private boolean hasMembers(GroupAddresses members) {
        return configuredAddresses.size() > 1 && members.getVoterAddressesCount() > 0;
    }

    private Stream<GroupAddresses> streamMemberReports() {
        return refusals.values().stream().map(refusal -> refusal.getError().getMembers()).filter(this::hasMembers);
    }

    /** A configured address may be an alias of the one that its member advertises. */
    private boolean hasRefused(String address) {
        return refusals.containsKey(address)
                || streamMemberReports().anyMatch(members -> members.getOwnAddress().equals(address));
    }

    private boolean mayHaveHistory(String address) {
        return !hasRefused(address) && !isStaleStore(address);
    }

    /**
     * A configured address that fails may be a learner's alias or a former member's. The learners' refusals show that
     * it does not matter which.
     */
    public List<String> listLearnersToQuery() {
        if (configuredAddresses.stream().filter(otherFailures::containsKey).noneMatch(this::mayHaveHistory)) {
            return List.of();
        }
        return streamMemberReports().flatMap(members -> members.getLearnerAddressesList().stream()).toList();
    }

    /** The refusal of every voter and configured learner, or STALE_STORE of every address. */
    public Optional<XalogException> findFinalRefusal(List<String> reportedAddresses) {
        if (Stream.concat(configuredAddresses.stream(), reportedAddresses.stream()).allMatch(this::isStaleStore)) {
            return Optional.of(otherFailures.get(configuredAddresses.get(0)));
        }
        Set<String> requiredAddresses = new HashSet<>();
        boolean hasOpenAddress = configuredAddresses.stream().anyMatch(this::mayHaveHistory);
        for (XalogException refusal : refusals.values()) {
            GroupAddresses members = refusal.getError().getMembers();
            if (hasMembers(members)) {
                requiredAddresses.addAll(members.getVoterAddressesList());
                members.getLearnerAddressesList().stream()
                        .filter(address -> hasOpenAddress || configuredAddresses.contains(address))
                        .forEach(requiredAddresses::add);
            } else if (hasOpenAddress) {
                // Any configured address may be a learner's.
                return Optional.empty();
            } else {
                requiredAddresses.addAll(reportedAddresses.isEmpty() ? configuredAddresses : reportedAddresses);
            }
        }
        // A repair can restore damaged records.
        return refusals.values().stream()
                .min(Comparator.comparing(refusal -> refusal.getCode() != ErrorCode.ERROR_CODE_DATA_CORRUPTED))
                .filter(refusal -> requiredAddresses.stream().allMatch(this::hasRefused));
    }

    /** Retryable, unless most of the configured addresses have answered STALE_STORE. */
    public XalogException createTimeoutException() {
        List<String> staleAddresses = configuredAddresses.stream().filter(this::isStaleStore).toList();
        if (2 * staleAddresses.size() > configuredAddresses.size()) {
            return otherFailures.get(staleAddresses.get(0));
        }
        Map<String, XalogException> failures = new LinkedHashMap<>(otherFailures);
        failures.putAll(refusals);
        if (failures.values().stream().allMatch(XalogException::isRetryable)
                && lastFailure.getCode() != ErrorCode.ERROR_CODE_NOT_LEADER) {
            return lastFailure;
        }
        String reasons = failures.entrySet().stream()
                .map(entry -> entry.getKey() + ": " + entry.getValue().getMessage())
                .collect(Collectors.joining("; "));
        return Failures.createUnavailable("no member serves the change feed (" + reasons + ")", false, null);
    }
}
