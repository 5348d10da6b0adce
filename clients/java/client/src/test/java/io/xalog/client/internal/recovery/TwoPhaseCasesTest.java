package io.xalog.client.internal.recovery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.xalog.client.internal.recovery.SiblingResolver.Answer;
import io.xalog.client.internal.recovery.SiblingResolver.Decision;
import io.xalog.v1.BranchState;
import io.xalog.v1.GetBranchResponse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Runs proto/two-phase-cases.txt, as the engine's and the archive's tests do. */
class TwoPhaseCasesTest {
    private static final Path CASES_FILE = Path.of("../../../proto/two-phase-cases.txt");
    private static final long RETAINED_AGE_MILLIS = 1000;
    private static final GetBranchResponse UNKNOWN_BRANCH =
            GetBranchResponse.newBuilder().setRetainedAgeMs(RETAINED_AGE_MILLIS).build();
    private static final Map<String, Decision> DECISIONS =
            Map.of("commit", Decision.COMMIT, "rollback", Decision.ROLL_BACK, "unknown", Decision.WAIT);

    /** The response to GetBranch after the action. */
    private static GetBranchResponse applyAction(GetBranchResponse branch, String action) {
        if (action.equals("rollback") && branch.getState() == BranchState.BRANCH_STATE_UNSPECIFIED) {
            return UNKNOWN_BRANCH.toBuilder().setHasUnprovenRollback(true).build();
        }
        BranchState state = switch (action) {
            case "start" -> BranchState.BRANCH_STATE_ACTIVE;
            case "vote" -> BranchState.BRANCH_STATE_PREPARED;
            case "read_only" -> BranchState.BRANCH_STATE_READ_ONLY;
            case "commit", "heuristic_commit" -> BranchState.BRANCH_STATE_COMMITTED;
            case "rollback", "heuristic_rollback" -> BranchState.BRANCH_STATE_ROLLED_BACK;
            default -> throw new IllegalArgumentException("action " + action + " is unknown");
        };
        return UNKNOWN_BRANCH.toBuilder().setState(state).setWasHeuristic(action.startsWith("heuristic")).build();
    }

    private static Decision runCase(String events) {
        Map<String, GetBranchResponse> siblings = new HashMap<>(Map.of("b1", UNKNOWN_BRANCH));
        for (String event : events.split(" ")) {
            String[] parts = event.split(":");
            if (event.equals("expire")) {
                siblings.replaceAll((name, branch) ->
                        branch.getState() == BranchState.BRANCH_STATE_PREPARED ? branch : UNKNOWN_BRANCH);
            } else if (parts.length == 2 && !parts[0].equals("a1")) {
                siblings.put(parts[0], applyAction(siblings.getOrDefault(parts[0], UNKNOWN_BRANCH), parts[1]));
            }
        }
        long voteAgeMillis = events.lastIndexOf("expire") > events.lastIndexOf("a1:vote") ? RETAINED_AGE_MILLIS : 0;
        Set<Answer> answers = siblings.values().stream()
                .map(branch -> SiblingResolver.weighSibling(branch, ageMillis -> voteAgeMillis >= ageMillis))
                .collect(Collectors.toSet());
        return SiblingResolver.combineAnswers(answers);
    }

    @Test
    void orphanResolverFollowsTheSharedCases() throws IOException {
        List<List<String>> cases = Files.readAllLines(CASES_FILE).stream()
                .filter(line -> !line.isBlank() && !line.startsWith("#"))
                .map(line -> List.of(line.strip().split(" *\\| *")))
                .filter(fields -> !fields.get(3).equals("-"))
                .toList();
        assertFalse(cases.isEmpty());
        for (List<String> fields : cases) {
            assertEquals(DECISIONS.get(fields.get(3)), runCase(fields.get(0)), fields.get(0));
        }
    }
}
