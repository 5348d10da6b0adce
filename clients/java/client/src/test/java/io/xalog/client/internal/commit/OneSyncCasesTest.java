package io.xalog.client.internal.commit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import com.google.protobuf.ByteString;
import io.xalog.client.XalogXid;
import io.xalog.client.internal.commit.MarkedTransaction.Transport;
import io.xalog.client.internal.commit.MarkedTransaction.Voter;
import io.xalog.client.internal.commit.TransactionIds.Series;
import io.xalog.client.internal.commit.TransactionIds.TransactionId;
import io.xalog.client.internal.recovery.OneSyncResolver;
import io.xalog.v1.BranchState;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.GetBranchResponse;
import io.xalog.v1.MultiplexRequest;
import io.xalog.v1.MultiplexResponse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Runs proto/one-sync-cases.txt, as the Rust coordinator's tests do. */
class OneSyncCasesTest {
    private static final Path CASES_FILE = Path.of("../../../proto/one-sync-cases.txt");
    private static final XalogXid XID = new TransactionIds(() -> 1).createId().encodeXid();

    /** The other fields of each line whose first field is kind. */
    private static List<List<String>> listLines(String kind) throws IOException {
        List<List<String>> lines = Files.readAllLines(CASES_FILE).stream()
                .map(line -> List.of(line.strip().split(" *\\| *")))
                .filter(fields -> fields.get(0).equals(kind))
                .map(fields -> fields.subList(1, fields.size()))
                .toList();
        assertFalse(lines.isEmpty(), "no line is of kind " + kind);
        return lines;
    }

    private static long parseHexadecimal(String text) {
        return Long.parseUnsignedLong(text, 16);
    }

    private static MultiplexResponse buildResponse(List<String> stateFields, MultiplexRequest request) {
        // The conditions are numbered in the order of the fields.
        int fieldIndex = request.hasGetBranch() ? 1 : 1 + request.getRollback().getConditionValue();
        List<String> words = List.of(stateFields.get(fieldIndex).split(" "));
        BranchState state = BranchState.valueOf("BRANCH_STATE_" + (words.size() > 1 ? words.get(1) : "UNSPECIFIED"));
        boolean isHeuristic = words.contains("heuristic");
        MultiplexResponse.Builder response = MultiplexResponse.newBuilder();
        if (words.get(0).equals("OK") && request.hasGetBranch()) {
            GetBranchResponse.Builder branch = response.getGetBranchBuilder();
            branch.setState(state).setWasHeuristic(isHeuristic).setMayHaveLostRecords(words.contains("lost"));
            if (words.contains("listed") && isHeuristic) {
                branch.getHeuristicBuilder();
            } else if (words.contains("listed")) {
                branch.getInDoubtBuilder();
            }
        } else if (words.get(0).equals("OK")) {
            response.getRollbackBuilder().setState(state).setHeuristic(isHeuristic);
        } else if (!words.get(0).equals("NOT_SENT")) {
            ErrorCode code = ErrorCode.valueOf("ERROR_CODE_" + words.get(0));
            response.getErrorBuilder().setCode(code).setState(state).setHeuristic(isHeuristic);
        }
        return response.build();
    }

    @Test
    void resolverAndOwnerFollowTheDecisionTableInEveryRotationOfTheParticipants() throws IOException {
        Map<String, List<String>> states =
                listLines("state").stream().collect(Collectors.toMap(fields -> fields.get(0), fields -> fields));
        for (List<String> fields : listLines("case")) {
            String[] stateNames = fields.get(0).split(" ");
            Transport transport = (voter, request) -> CompletableFuture.completedFuture(
                    buildResponse(states.get(stateNames[(int) voter.storeKey()]), request));
            List<Voter> voters = new ArrayList<>(
                    IntStream.range(0, stateNames.length).mapToObj(key -> new Voter(key, 1, 1)).toList());
            for (int rotation = 0; rotation < voters.size(); rotation++) {
                Collections.rotate(voters, 1);
                MarkedTransaction transaction = new MarkedTransaction(XID, voters);
                assertEquals(fields.get(1).toUpperCase(Locale.ROOT),
                        transaction.findDecision(transport).join().getResolution().name(), "resolver of " + fields);
                ParticipantStates answers = transaction.rollBackAsOwner(transport).join();
                assertEquals(fields.get(2).toUpperCase(Locale.ROOT),
                        answers.hasDecision() ? answers.getResolution().name() : "UNKNOWN", "owner of " + fields);
            }
        }
    }

    @Test
    void branchThatWasInDoubtOnlyBeforeAReleaseProvesNoRollback() throws IOException {
        Map<String, List<String>> states =
                listLines("state").stream().collect(Collectors.toMap(fields -> fields.get(0), fields -> fields));
        String[] stateNames = {"prepared", "prepared"};
        Transport transport = (voter, request) -> {
            if (voter.storeKey() == 1 && request.hasRollback()) {
                stateNames[0] = "committed";
                stateNames[1] = "released";
            }
            return CompletableFuture.completedFuture(
                    buildResponse(states.get(stateNames[(int) voter.storeKey()]), request));
        };
        MarkedTransaction transaction = new MarkedTransaction(XID, List.of(new Voter(0, 1, 1), new Voter(1, 1, 1)));
        assertEquals(ParticipantStates.Resolution.COMMIT, transaction.findDecision(transport).join().getResolution());
    }

    @Test
    void encodingsMatchTheVectors() throws IOException {
        for (List<String> fields : listLines("xid")) {
            Series series = new Series(Long.parseLong(fields.get(0)), parseHexadecimal(fields.get(1).substring(0, 16)),
                    parseHexadecimal(fields.get(1).substring(16)), new AtomicLong());
            assertEquals(new XalogXid(0x78616C33, ByteString.fromHex(fields.get(3)).toByteArray(), null),
                    new TransactionId(series, Long.parseLong(fields.get(2))).encodeXid());
        }
        for (List<String> fields : listLines("context")) {
            MarkedTransaction transaction = new MarkedTransaction(XID, Stream.of(fields.get(0).split(" "))
                    .map(voter -> voter.split(":"))
                    .map(parts -> new Voter(parseHexadecimal(parts[0]), Long.parseUnsignedLong(parts[1]),
                            Long.parseUnsignedLong(parts[2])))
                    .toList());
            assertEquals(ByteString.fromHex(fields.get(1)), transaction.encodeContext());
            assertEquals(transaction, MarkedTransaction.parseContext(XID, ByteString.fromHex(fields.get(1))));
        }
        for (List<String> fields : listLines("unmarked")) {
            assertNull(MarkedTransaction.parseContext(XID, ByteString.fromHex(fields.get(0))), fields.get(0));
        }
        for (List<String> fields : listLines("group")) {
            assertEquals(parseHexadecimal(fields.get(1)), OneSyncResolver.computeGroup(
                    Stream.of(fields.get(0).split(" ")).mapToLong(OneSyncCasesTest::parseHexadecimal)));
        }
    }

    @Test
    void seriesIsRenewedOnceTheClockIsAnHourFromItsStartInEitherDirection() {
        AtomicLong clock = new AtomicLong(TimeUnit.DAYS.toMillis(1));
        TransactionIds ids = new TransactionIds(clock::get);
        for (int direction : List.of(1, -1)) {
            TransactionId first = ids.createId();
            clock.addAndGet(direction * TimeUnit.MINUTES.toMillis(59));
            assertEquals(new TransactionId(first.series(), first.sequence() + 1), ids.createId());
            clock.addAndGet(direction * TimeUnit.MINUTES.toMillis(2));
            Series renewed = ids.createId().series();
            assertEquals(clock.get(), renewed.startUnixMillis());
            assertNotEquals(first.series().highRandomBits(), renewed.highRandomBits());
        }
    }
}
