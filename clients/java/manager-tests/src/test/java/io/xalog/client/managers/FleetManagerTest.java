package io.xalog.client.managers;

import static io.xalog.testing.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.xalog.client.RequestProxy;
import io.xalog.client.RequestProxy.Fault;
import io.xalog.testing.ChildProcess;
import io.xalog.testing.PostgresServer;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.MultiplexRequest;
import jakarta.transaction.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A fleet's resource under the unmodified managers, each in a JVM of its own. */
class FleetManagerTest extends FleetProcessFixture {
    private static final int ORDERED_FORMAT_ID = 0x78616c33;

    /** The file also has the records that were removed. */
    private void assertLogHasNoTransaction(Manager manager, String directoryName) throws IOException {
        String log = Files.readString(manager.resolveLogFile(directory.resolve(directoryName + "/log")), ISO_8859_1);
        assertFalse(log.contains("transaction/") || log.contains("object/"), "the manager has logged a transaction");
    }

    @ParameterizedTest
    @EnumSource
    void anotherJvmFinishesTheCommitsOfKilledOnesWithoutTheirLogs(Manager manager) throws Exception {
        ChildProcess jvm = startJvm(manager, "first-jvm");
        proxies.forEach(proxy -> proxy.disconnectAtVote(Fault.NONE));
        assertEquals(COMMITTED, runCommand(jvm, "increment"));
        jvm.close();
        assertEquals(ORDERED_FORMAT_ID, waitForVote(0).getFormatId());
        // Under Narayana, the vote is the branch's only request before the caller's answer.
        assertEquals(manager == Manager.NARAYANA ? 1 : 2,
                proxies.get(0).listRequests(request -> request.hasExecute() || request.hasPrepare()).size());
        assertLogHasNoTransaction(manager, "first-jvm");
        proxies.forEach(RequestProxy::endFaults);
        jvm = startJvm(manager, "second-jvm");
        assertFinalCount(1);

        proxies.get(1).setFault(RequestProxy::isVote, Fault.DELAY_REQUEST);
        jvm.writeLine("increment");
        waitForVote(0);
        jvm.close();
        startJvm(manager, "third-jvm");
        assertFinalCount(1);
    }

    @ParameterizedTest
    @CsvSource({"NARAYANA, DELAY_RESPONSE, 1", "NARAYANA, DELAY_REQUEST, 2",
        "ATOMIKOS, DELAY_RESPONSE, 1", "ATOMIKOS, DELAY_REQUEST, 2"})
    void ownerThatIsPausedPastATakeoverReportsTheResolversDecision(
            Manager manager, Fault fault, int expectedAttemptCount) throws Exception {
        ChildProcess jvm = startJvm(manager, "jvm");
        proxies.get(1).setFault(RequestProxy::isVote, fault);
        jvm.writeLine("increment");
        waitForVote(0);
        waitUntil("the second vote is requested", () -> !proxies.get(1).listRequests(RequestProxy::isVote).isEmpty());
        jvm.sendSignal("STOP");
        startOtherFleet();
        assertFinalCount(fault == Fault.DELAY_RESPONSE ? 1 : 0);
        proxies.get(1).endFaults();
        jvm.sendSignal("CONT");
        assertEquals("committed attempts=" + expectedAttemptCount + " status=-1", jvm.readUntil("result "));
        assertFinalCount(1);
    }

    @ParameterizedTest
    @CsvSource({"NARAYANA, true", "NARAYANA, false", "ATOMIKOS, true", "ATOMIKOS, false"})
    void unknownOutcomeIsNeitherACommitNorARollbackForTheCallerAndFollowsTheVotes(
            Manager manager, boolean hasEveryVote) throws Exception {
        jvmOptions.add("-D" + FleetProcess.REQUEST_TIMEOUT_PROPERTY + "=4");
        ChildProcess jvm = startJvm(manager, "jvm");
        runCommand(jvm, "increment");
        assertFinalCount(1);
        proxies.get(0).disconnectAtVote(Fault.LOSE_RESPONSE);
        proxies.get(1).disconnectAtVote(hasEveryVote ? Fault.LOSE_RESPONSE : Fault.LOSE_REQUEST);
        assertEquals("HeuristicMixedException attempts=1 status=" + Status.STATUS_UNKNOWN,
                runCommand(jvm, "record-status increment lock"));
        if (hasEveryVote) {
            startOtherFleet();
            assertFinalCount(2);
        }
        proxies.forEach(RequestProxy::endFaults);
        assertFinalCount(hasEveryVote ? 2 : 1);
        if (manager == Manager.NARAYANA) {
            assertEquals(Boolean.toString(hasEveryVote), runCommand(jvm, "resolve"));
        }
        assertEquals(COMMITTED, runCommand(jvm, "increment"));
        assertFinalCount(hasEveryVote ? 3 : 2);
        assertLogHasNoTransaction(manager, "jvm");
    }

    /** The reason why an unknown outcome must be XAER_RMFAIL. */
    @ParameterizedTest
    @EnumSource
    void managerReportsTheErrorsOfAOnePhaseCommitAsTheClientAssumes(Manager manager) throws Exception {
        ChildProcess jvm = startJvm(manager, "jvm");
        String unknown = "HeuristicMixedException attempts=1 status=-1";
        assertEquals(unknown, runCommand(jvm, "XAER_RMFAIL"));
        assertEquals(unknown, runCommand(jvm, "XA_HEURMIX"));
        assertEquals(ROLLED_BACK, runCommand(jvm, "XA_RBCOMMFAIL"));
        assertEquals(manager == Manager.NARAYANA ? ROLLED_BACK : unknown, runCommand(jvm, "XAER_RMERR"));
        assertEquals(manager == Manager.NARAYANA ? ROLLED_BACK : unknown, runCommand(jvm, "XA_RETRY"));
        assertEquals(manager == Manager.NARAYANA ? COMMITTED : unknown, runCommand(jvm, "unchecked"));
    }

    @ParameterizedTest
    @EnumSource
    void lostVoteIsRolledBackAndRetried(Manager manager) throws Exception {
        ChildProcess jvm = startJvm(manager, "jvm");
        RequestProxy proxy = proxies.get(1);
        proxy.setFault(request -> RequestProxy.isVote(request) && proxy.listRequests(RequestProxy::isVote).isEmpty(),
                Fault.LOSE_RESPONSE);
        assertEquals("committed attempts=2 status=-1", runCommand(jvm, "increment"));
        assertFinalCount(1);
    }

    @ParameterizedTest
    @EnumSource
    void writesHaveTheirLocksBeforeAnotherResourceVotesReadOnly(Manager manager) throws Exception {
        ChildProcess jvm = startJvm(manager, "jvm");
        for (String steps : List.of("vote-read-only increment", "increment vote-read-only")) {
            assertEquals("voting", runCommand(jvm, steps));
            observers.forEach(observer -> assertError(ErrorCode.ERROR_CODE_LOCK_CONFLICT, () -> observer.get(KEY)));
            assertEquals(COMMITTED, runCommand(jvm, ""));
            assertFinalCount(steps.startsWith("increment") ? 2 : 1);
        }
        int prepareCount = proxies.get(0).listRequests(MultiplexRequest::hasPrepare).size();
        assertEquals(COMMITTED, runCommand(jvm, "read-separately increment"));
        assertFinalCount(3);
        // Only Prepare can vote read-only.
        assertEquals(prepareCount, proxies.get(0).listRequests(MultiplexRequest::hasPrepare).size());
    }

    private static long countRows(Connection sql, String table) throws SQLException {
        try (ResultSet result = sql.createStatement().executeQuery("SELECT count(*) FROM " + table)) {
            result.next();
            return result.getLong(1);
        }
    }

    @ParameterizedTest
    @EnumSource
    void besidePostgresTheManagersLogDecides(Manager manager) throws Exception {
        PostgresServer postgres =
                closeAfterTest(new PostgresServer(directory.resolve("postgres"), "shared_buffers=8MB"));
        Connection sql = closeAfterTest(DriverManager.getConnection(postgres.getJdbcUrl()));
        sql.createStatement().execute("CREATE TABLE increments (key text)");
        jvmOptions.add("-D" + FleetProcess.JDBC_URL_PROPERTY + "=" + postgres.getJdbcUrl());
        startOtherFleet();
        ChildProcess jvm = startJvm(manager, "jvm");
        assertEquals(COMMITTED, runCommand(jvm, "increment insert"));
        assertEquals(COMMITTED, runCommand(jvm, "insert increment"));
        assertEquals(ROLLED_BACK, runCommand(jvm, "increment insert veto"));
        int expectedCount = 2;
        for (String steps : List.of("increment insert crash-in-prepare", "insert crash-in-commit increment")) {
            assertEquals("crashed", runCommand(jvm, steps));
            jvm.close();
            assertNotEquals(ORDERED_FORMAT_ID, waitForVote(1).getFormatId());
            jvm = startJvm(manager, "jvm");
            expectedCount += steps.contains("crash-in-commit") ? 1 : 0;
            assertFinalCount(expectedCount);
            waitUntil("PostgreSQL has no branch in doubt", () -> countRows(sql, "pg_prepared_xacts") == 0);
            assertEquals(expectedCount, countRows(sql, "increments"));
        }
    }

    @ParameterizedTest
    @EnumSource
    void loggedCommitReachesOneStoreWhileTheOtherIsDownAndIsKeptForThatOne(Manager manager) throws Exception {
        ChildProcess jvm = startJvm(manager, "jvm");
        assertEquals("crashed", runCommand(jvm, "crash-in-commit increment"));
        jvm.close();
        proxies.get(0).setFault(request -> true, Fault.LOSE_REQUEST);
        jvm = startJvm(manager, "jvm");
        waitUntil("the second store has committed", () -> listInDoubtXids(1).isEmpty());
        int scanCount = countManagerScans() + 4;
        waitUntil("recovery could have deleted the decision", () -> countManagerScans() >= scanCount);
        jvm.close();
        // With the sibling unreachable, only the log can commit the first store's branch.
        proxies.get(0).endFaults();
        proxies.get(1).setFault(request -> true, Fault.LOSE_REQUEST);
        startJvm(manager, "jvm");
        assertFinalCount(1);
    }

    private int countManagerScans() {
        return proxies.get(1).listRequests(request -> request.hasRecover() && !request.getRecover().hasFilter()).size();
    }
}
