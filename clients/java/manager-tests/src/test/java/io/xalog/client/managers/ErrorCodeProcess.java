package io.xalog.client.managers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static javax.transaction.xa.XAResource.XA_OK;

import io.xalog.client.NodeFixture;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogSession;
import io.xalog.client.managers.ScriptedDatabase.ScriptedBranch;
import io.xalog.client.managers.ScriptedDatabase.State;
import jakarta.transaction.HeuristicMixedException;
import jakarta.transaction.RollbackException;
import jakarta.transaction.TransactionManager;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.logging.LogManager;
import java.util.stream.IntStream;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;

/**
 * Under Narayana, runs one transaction across a node and two databases for each error code, each kind of answer of the
 * other database and each order of enlistment. It then lets recovery run, and prints "result" and the violations.
 */
final class ErrorCodeProcess {
    /** The call that returns the error code. */
    enum Call { PREPARE, COMMIT, REPLAYED_COMMIT, ROLLBACK }

    private enum Answer { SUCCESS, ROLLBACK, MIXED, OTHER_EXCEPTION }

    /** Every code of XAException, and the undefined ones between them. */
    private static final List<Integer> ERROR_CODES = IntStream.concat(
            IntStream.rangeClosed(XAException.XAER_OUTSIDE, XAException.XA_NOMIGRATE).filter(code -> code != XA_OK),
            IntStream.concat(IntStream.rangeClosed(XAException.XA_RBBASE, XAException.XA_RBEND),
                    IntStream.of(ScriptedDatabase.RUNTIME_EXCEPTION))).boxed().toList();
    private static final List<Integer> OTHER_CODES =
            List.of(XA_OK, XAException.XAER_RMFAIL, XAException.XAER_RMERR, XAException.XA_HEURRB);
    /** f is the database that fails with each code, o is the other database, and n is the node. */
    private static final List<String> ORDERS = List.of("fon", "fno", "ofn", "onf", "nfo", "nof");

    private record Booking(String key, List<ScriptedBranch> branches, State decision, Answer answer) {
    }

    private final List<ScriptedDatabase> databases =
            List.of(new ScriptedDatabase(), new ScriptedDatabase(), new ScriptedDatabase());
    private final Call call;
    private final XalogClient client;
    private final TransactionManager manager;

    private ErrorCodeProcess(String[] arguments) throws Exception {
        call = Call.valueOf(arguments[0]);
        client = XalogClient.newBuilder(arguments[1]).setRequestTimeout(Duration.ofMinutes(1)).build();
        NodeFixture.waitUntilConnected(client);
        manager = Manager.NARAYANA.start(Path.of("log"), List.of(client), List.copyOf(databases));
    }

    /** Arguments: the call and the endpoint. */
    public static void main(String[] arguments) {
        // Narayana logs a stack trace for each of the errors.
        System.setProperty("org.jboss.logging.provider", "jdk");
        LogManager.getLogManager().reset();
        try {
            List<String> violations = new ErrorCodeProcess(arguments).findViolations();
            System.out.println("result " + violations.size() + " violations " + violations.stream().limit(20).toList());
        } catch (Exception exception) {
            exception.printStackTrace();
        }
        Runtime.getRuntime().halt(0);
    }

    private List<String> findViolations() throws Exception {
        List<Booking> bookings = new ArrayList<>();
        for (int code : ERROR_CODES) {
            // XA does not let a prepare report a heuristic outcome, and after XAER_NOTA there is no branch.
            if (call == Call.PREPARE && (code == XAException.XAER_NOTA || ScriptedDatabase.isHeuristicCode(code))) {
                continue;
            }
            for (int otherCode : OTHER_CODES) {
                for (String order : ORDERS) {
                    // That transaction rolls back, so it has no commit to replay.
                    if (call != Call.REPLAYED_COMMIT || otherCode != XAException.XA_HEURRB || !order.startsWith("o")) {
                        bookings.add(runBooking(code, otherCode, order));
                    }
                }
            }
        }
        Manager.NARAYANA.runScans();
        Manager.NARAYANA.runScans();
        if (client.createSession().getXAResource().recover(XAResource.TMSTARTRSCAN).length > 0) {
            return List.of("the node has branches in doubt");
        }
        return bookings.stream().map(this::findViolation).filter(Objects::nonNull).toList();
    }

    private Booking runBooking(int code, int otherCode, String order) throws Exception {
        String key = "code=" + code + " otherCode=" + otherCode + " order=" + order;
        ScriptedBranch failingBranch = switch (call) {
            case PREPARE -> new ScriptedBranch(code, List.of());
            case REPLAYED_COMMIT -> new ScriptedBranch(XA_OK, List.of(XAException.XAER_RMFAIL, code));
            default -> new ScriptedBranch(XA_OK, List.of(code));
        };
        // A failed rollback of an active branch is left to the database's timeout.
        boolean isOtherPrepared = call != Call.PREPARE || order.indexOf('o') < order.indexOf('f');
        ScriptedBranch otherBranch = new ScriptedBranch(XA_OK, isOtherPrepared ? List.of(otherCode) : List.of());
        manager.begin();
        for (char participant : order.toCharArray()) {
            if (participant == 'n') {
                XalogSession session = client.createSession();
                manager.getTransaction().enlistResource(session.getXAResource());
                session.put(key.getBytes(UTF_8), new byte[1]);
            } else {
                enlistBranch(participant == 'f' ? 0 : 1, participant == 'f' ? failingBranch : otherBranch);
            }
        }
        if (call == Call.ROLLBACK) {
            enlistBranch(2, new ScriptedBranch(XAException.XA_RBINTEGRITY, List.of()));
        }
        int firstCode = order.startsWith("o") ? otherCode : order.startsWith("f") && call == Call.COMMIT ? code : XA_OK;
        boolean rollsBack = call == Call.PREPARE || call == Call.ROLLBACK
                || ScriptedDatabase.findOutcome(firstCode) == State.ROLLED_BACK;
        return new Booking(key, List.of(failingBranch, otherBranch), rollsBack ? State.ROLLED_BACK : State.COMMITTED,
                commitTransaction());
    }

    private void enlistBranch(int databaseIndex, ScriptedBranch branch) throws Exception {
        databases.get(databaseIndex).setNextBranch(branch);
        manager.getTransaction().enlistResource(databases.get(databaseIndex));
    }

    private Answer commitTransaction() {
        try {
            manager.commit();
            return Answer.SUCCESS;
        } catch (RollbackException exception) {
            return Answer.ROLLBACK;
        } catch (HeuristicMixedException exception) {
            return Answer.MIXED;
        } catch (Exception exception) {
            return Answer.OTHER_EXCEPTION;
        }
    }

    /** Returns null if there is none. */
    private String findViolation(Booking booking) {
        State nodeState = client.get(booking.key().getBytes(UTF_8)) == null ? State.ROLLED_BACK : State.COMMITTED;
        Set<State> states = EnumSet.of(nodeState);
        boolean followsDecision = nodeState == booking.decision();
        boolean keepsEvidence = true;
        for (ScriptedBranch branch : booking.branches()) {
            State state = branch.getState();
            states.add(state);
            followsDecision &= branch.hasOwnOutcome() || state == booking.decision();
            keepsEvidence &= state == booking.decision() || state == State.ROLLED_BACK || branch.isHeuristic();
        }
        boolean isAnswerTrue = switch (booking.answer()) {
            // The caller cannot learn of an outcome that only recovery meets.
            case SUCCESS -> nodeState == State.COMMITTED && (states.size() == 1 || call == Call.REPLAYED_COMMIT);
            case ROLLBACK -> states.equals(Set.of(State.ROLLED_BACK));
            // It also stands for an unknown outcome, which a rollback never has.
            case MIXED -> booking.decision() == State.COMMITTED || states.size() > 1;
            case OTHER_EXCEPTION -> false;
        };
        return followsDecision && keepsEvidence && isAnswerTrue ? null
                : booking.key() + ": answer=" + booking.answer() + " states=" + states;
    }
}
