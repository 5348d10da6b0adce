package io.xalog.client.managers;

import io.xalog.client.managers.Booking.Participant;
import io.xalog.testing.ChildProcess;
import java.util.List;

/** Runs the steps of {@link DatabaseProcess}. The default manager is Narayana. */
abstract class DatabaseFixture extends ParticipantsFixture {
    static final String ROLLBACK = "jakarta.transaction.RollbackException";

    /** That of the latest steps. */
    ChildProcess jvm;

    /** Returns the first result. */
    String runSteps(Manager manager, String steps, String urlParameters) throws Exception {
        if (jvm != null) {
            // It has the lock of the decision log until it has exited.
            jvm.close();
        }
        jvm = startJvm(DatabaseProcess.class,
                List.of(manager.name(), postgres.getJdbcUrl() + urlParameters, node.getEndpoint(), steps));
        return jvm.readUntil("result ");
    }

    String runSteps(String steps) throws Exception {
        return runSteps(Manager.NARAYANA, steps, "");
    }

    /** The node's and PostgreSQL's. */
    List<Long> readCounters() throws Exception {
        return List.of(readCounter(Participant.NODE_0, DatabaseProcess.KEY),
                readCounter(Participant.POSTGRES, DatabaseProcess.KEY));
    }
}
