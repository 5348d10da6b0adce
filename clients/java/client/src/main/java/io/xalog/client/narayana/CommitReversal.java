package io.xalog.client.narayana;

import com.arjuna.ats.arjuna.common.Uid;
import com.arjuna.ats.arjuna.coordinator.AbstractRecord;
import com.arjuna.ats.arjuna.coordinator.ActionManager;
import com.arjuna.ats.arjuna.coordinator.BasicAction;
import com.arjuna.ats.arjuna.coordinator.RecordList;
import com.arjuna.ats.arjuna.coordinator.TwoPhaseOutcome;
import com.arjuna.ats.arjuna.state.InputBuffer;
import com.arjuna.ats.arjuna.state.OutputBuffer;
import com.arjuna.ats.internal.arjuna.common.UidHelper;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * Keeps Narayana from reversing a logged commit. Unless BasicAction.pastFirstParticipant is set, it rolls back all
 * other branches when the first reports a rollback, and it takes XAER_RMERR for one. PostgreSQL returns that code for a
 * branch that it is still committing. A replay also cannot know which branches committed before the crash.
 */
final class CommitReversal {
    private static final String HEADER_MARKER = "#ARJUNA#";

    private final VarHandle pastFirstParticipant = findField("pastFirstParticipant", boolean.class);
    private final VarHandle preparedList = findField("preparedList", RecordList.class);
    private final VarHandle heuristicDecision = findField("heuristicDecision", int.class);

    private static VarHandle findField(String name, Class<?> type) {
        try {
            return MethodHandles.privateLookupIn(BasicAction.class, MethodHandles.lookup())
                    .findVarHandle(BasicAction.class, name, type);
        } catch (ReflectiveOperationException exception) {
            throw new IllegalStateException("cannot access BasicAction." + name + "; use Narayana 7.3", exception);
        }
    }

    /**
     * Must run on the thread that has just logged the decision. A xalog node may still cause the reversal, because it
     * reports a rollback only if the branch has rolled back, and the caller then gets a RollbackException.
     */
    void disableInTransaction(Uid uid) {
        BasicAction action = ActionManager.manager().get(uid);
        if (action != null && preparedList.get(action) instanceof RecordList participants) {
            AbstractRecord first = participants.peekFront();
            if (first != null && !NarayanaAdapter.isXalogParticipant(first)) {
                pastFirstParticipant.set(action, true);
                // As after an acknowledged commit. Otherwise the caller is told of a rollback if no branch answers.
                heuristicDecision.compareAndSet(action, TwoPhaseOutcome.PREPARE_OK, TwoPhaseOutcome.HEURISTIC_COMMIT);
            }
        }
    }

    /** Returns a transaction's record with pastFirstParticipant set, which follows StateManager's header. */
    static byte[] disableInRecord(byte[] record) {
        try {
            InputBuffer input = new InputBuffer(record);
            if (!HEADER_MARKER.equals(input.unpackString())) {
                return record;
            }
            OutputBuffer output = new OutputBuffer();
            output.packString(HEADER_MARKER);
            // The transaction's Uid, the process's Uid and the creation time.
            UidHelper.packInto(UidHelper.unpackFrom(input), output);
            UidHelper.packInto(UidHelper.unpackFrom(input), output);
            output.packLong(input.unpackLong());
            input.unpackBoolean();
            output.packBoolean(true);
            byte[] result = record.clone();
            result[output.buffer().length - 1] = 1;
            return result;
        } catch (IOException exception) {
            // Narayana cannot load this record either, and leaves its branches in doubt.
            return record;
        }
    }
}
