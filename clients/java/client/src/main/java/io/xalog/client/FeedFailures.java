package io.xalog.client;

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
final class FeedFailures {
    private final List<String> configuredAddresses;
    /** By address, HISTORY_EXPIRED or DATA_CORRUPTED. */
    private final Map<String, XalogException> refusals = new LinkedHashMap<>();
    /** By address, the latest other failure. */
    private final Map<String, XalogException> otherFailures = new LinkedHashMap<>();
    private XalogException lastFailure;

    FeedFailures(List<String> configuredAddresses) {
        this.configuredAddresses = configuredAddresses;
    }

    /** Throws failure if no other member can answer differently. */
    void recordFailure(String address, XalogException failure) {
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

    private boolean isStaleStore(String address) {
        XalogException failure = otherFailures.get(address);
        return failure != null && failure.getCode() == ErrorCode.ERROR_CODE_STALE_STORE;
    }

    /** The refusal of every voter and configured learner, or STALE_STORE of every address. */
    Optional<XalogException> findFinalRefusal(List<String> reportedAddresses) {
        if (Stream.concat(configuredAddresses.stream(), reportedAddresses.stream()).allMatch(this::isStaleStore)) {
            return Optional.of(otherFailures.get(configuredAddresses.get(0)));
        }
        Set<String> requiredAddresses = new HashSet<>();
        Set<String> refusedAddresses = new HashSet<>(refusals.keySet());
        for (XalogException refusal : refusals.values()) {
            GroupAddresses members = refusal.getError().getMembers();
            if (configuredAddresses.size() > 1 && members.getVoterAddressesCount() > 0) {
                // The configured address may be an alias of the one that the member advertises.
                refusedAddresses.add(members.getOwnAddress());
                requiredAddresses.addAll(members.getVoterAddressesList());
                members.getLearnerAddressesList().stream().filter(configuredAddresses::contains)
                        .forEach(requiredAddresses::add);
            } else {
                requiredAddresses.addAll(reportedAddresses.isEmpty() ? configuredAddresses : reportedAddresses);
            }
        }
        // A repair can restore damaged records.
        return refusals.values().stream()
                .min(Comparator.comparing(refusal -> refusal.getCode() != ErrorCode.ERROR_CODE_DATA_CORRUPTED))
                .filter(refusal -> refusedAddresses.containsAll(requiredAddresses));
    }

    /** Retryable, unless most of the configured addresses have answered STALE_STORE. */
    XalogException createTimeoutException() {
        List<String> staleAddresses = configuredAddresses.stream().filter(this::isStaleStore).toList();
        if (2 * staleAddresses.size() > configuredAddresses.size()) {
            return otherFailures.get(staleAddresses.get(0));
        }
        Map<String, XalogException> failures = new LinkedHashMap<>(otherFailures);
        failures.putAll(refusals);
        if (failures.values().stream().allMatch(XalogException::isRetryable)) {
            return lastFailure;
        }
        String reasons = failures.entrySet().stream()
                .map(entry -> entry.getKey() + ": " + entry.getValue().getMessage())
                .collect(Collectors.joining("; "));
        return XalogException.createUnavailable("no member serves the change feed (" + reasons + ")", false, null);
    }
}
