package io.xalog.client.atomikos;

import com.atomikos.datasource.xa.XAResourceTransaction;
import com.atomikos.icatch.Participant;
import com.atomikos.icatch.imp.CoordinatorImp;
import com.atomikos.recovery.TxState;
import io.xalog.client.jdbc.EndedBranches;
import io.xalog.client.jdbc.HibernateFactories;
import io.xalog.client.jdbc.PostgresBranches;
import io.xalog.client.jdbc.PostgresDecisions;
import io.xalog.client.jdbc.PostgresTransactions;
import io.xalog.client.jdbc.SupportedResources;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import javax.transaction.xa.XAResource;

/**
 * The XAResource that started each branch of coordinator. Atomikos joins any ended branch on any connection of its
 * pool, and leaves the branch with that connection although pgjdbc refuses the join. The branch's own connection would
 * then stay in its transaction, and in pgjdbc 42.7.11 the misdirected rollback commits the other connection's branch.
 */
record BranchResources(CoordinatorImp coordinator, Map<XAResourceTransaction, XAResource> firstResources,
        long factoryCloseCount) {
    BranchResources(CoordinatorImp coordinator) {
        this(coordinator, new ConcurrentHashMap<>(), HibernateFactories.countClosedFactories());
    }

    /** May return null. */
    static XAResource getResource(XAResourceTransaction branch) {
        return (XAResource) PrivateFields.getField(XAResourceTransaction.class, "xaresource", branch);
    }

    /** Must run in each lookup of the transaction, one of which precedes each of the pool's enlistments. */
    void recordResources() {
        for (Participant participant : List.copyOf(coordinator.getParticipants())) {
            if (participant instanceof XAResourceTransaction branch) {
                firstResources.computeIfAbsent(branch, BranchResources::getResource);
            }
        }
    }

    private List<XAResource> listResources() {
        return List.copyOf(coordinator.getParticipants()).stream()
                .filter(XAResourceTransaction.class::isInstance)
                .map(branch -> getResource((XAResourceTransaction) branch))
                .toList();
    }

    /** Must precede the rollback of a transaction that has prepared no branch. */
    void recordEndedBranches() {
        List<XAResource> resources = listResources().stream().filter(Objects::nonNull).toList();
        if (SupportedResources.hasXalogResource(resources)) {
            try {
                resources.forEach(PostgresTransactions::checkNotIdle);
            } catch (IllegalStateException failure) {
                EndedBranches.recordFailure(coordinator, failure);
            }
        }
    }

    /** Throws IllegalStateException if the branches must not commit together. Must follow the synchronizations. */
    void checkTransaction() {
        List<XAResource> resources = listResources();
        SupportedResources.checkTransaction(resources, AtomikosResource.SUPPORTED_POOL);
        PostgresDecisions.prepareForVotes(resources);
        HibernateFactories.checkNoneClosed(factoryCloseCount, resources);
    }

    /** Must run before a branch is checked, prepared, committed in one phase or rolled back. */
    void restoreResources() {
        firstResources.forEach((branch, resource) -> {
            // Another database may accept the join, after which the application may close the first connection.
            if (branch.getState() == TxState.LOCALLY_DONE && getResource(branch) != resource
                    && PostgresBranches.isPostgresBranch(resource)) {
                branch.setXAResource(resource);
            }
        });
    }
}
