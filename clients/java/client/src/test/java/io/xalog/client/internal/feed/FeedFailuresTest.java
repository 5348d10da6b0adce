package io.xalog.client.internal.feed;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.xalog.client.XalogException;
import io.xalog.client.internal.Failures;
import io.xalog.v1.Error;
import io.xalog.v1.ErrorCode;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeedFailuresTest {
    private final FeedFailures failures = new FeedFailures(List.of("voter", "alias"));

    private void recordExpiry(String address, String ownAddress, boolean hasMembers) {
        Error.Builder error = Error.newBuilder().setCode(ErrorCode.ERROR_CODE_HISTORY_EXPIRED);
        if (hasMembers) {
            error.getMembersBuilder().setOwnAddress(ownAddress).addVoterAddresses("voter")
                    .addLearnerAddresses("learner");
        }
        failures.recordFailure(address, Failures.createException(error.build(), false, null));
    }

    private void recordRetryableFailure(String address, ErrorCode code) {
        Error error = Error.newBuilder().setCode(code).setRetryable(true).build();
        failures.recordFailure(address, Failures.createException(error, false, null));
    }

    private Optional<ErrorCode> findFinalCode() {
        return failures.findFinalRefusal(List.of("voter")).map(XalogException::getCode);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void expiryNeedsTheRefusalOfAnAddressThatMayBeALearners(boolean hasMembers) {
        recordExpiry("voter", "voter", hasMembers);
        assertEquals(Optional.empty(), findFinalCode());
        recordRetryableFailure("alias", ErrorCode.ERROR_CODE_UNAVAILABLE);
        assertEquals(Optional.empty(), findFinalCode());
        recordExpiry("alias", "learner", hasMembers);
        assertEquals(Optional.of(ErrorCode.ERROR_CODE_HISTORY_EXPIRED), findFinalCode());
    }

    @Test
    void notLeaderAtTheTimeoutIsUnavailable() {
        recordRetryableFailure("voter", ErrorCode.ERROR_CODE_NOT_LEADER);
        assertEquals(ErrorCode.ERROR_CODE_UNAVAILABLE, failures.createTimeoutException().getCode());
    }
}
