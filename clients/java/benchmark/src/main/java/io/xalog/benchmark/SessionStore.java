package io.xalog.benchmark;

import java.util.ArrayList;
import java.util.List;
import javax.transaction.xa.XAResource;

/** A store on which a booking finishes its work before it uses the next. */
interface SessionStore extends Store {
    /** One thread's access to the store. */
    interface Session {
        XAResource getXAResource() throws Exception;

        /** Runs in the enlisted branch. Returns false after a lock timeout or another retryable refusal. */
        boolean runBranch(BranchWork work) throws Exception;
    }

    Session openSession() throws Exception;

    @Override
    default XAResource openRecoveryResource() throws Exception {
        return openSession().getXAResource();
    }

    static BookingRunner createRunner(List<Store> stores) throws Exception {
        List<Session> sessions = new ArrayList<>();
        for (Store store : stores) {
            sessions.add(((SessionStore) store).openSession());
        }
        return (transaction, booking) -> {
            for (int index = 0; index < booking.size(); index++) {
                Session session = sessions.get(booking.get(index).getNodeIndex(index));
                if (!transaction.enlistResource(session.getXAResource()) || !session.runBranch(booking.get(index))) {
                    return false;
                }
            }
            return true;
        };
    }
}
