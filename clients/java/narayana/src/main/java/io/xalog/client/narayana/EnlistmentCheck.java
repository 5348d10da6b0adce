package io.xalog.client.narayana;

import com.arjuna.ats.arjuna.coordinator.BasicAction;
import io.xalog.client.jdbc.UnsupportedResources;
import javax.transaction.xa.XAResource;

/** Refuses the resources that split a transaction under Narayana. */
final class EnlistmentCheck {
    static final String SUPPORTED_POOL = "Agroal 3.2 or newer, with AgroalIntegration.createIntegration()";
    private static final NarayanaFields FIELDS = new NarayanaFields();

    private EnlistmentCheck() {
    }

    /** Throws IllegalStateException. parameters are those of TransactionImple.enlistResource, and may be null. */
    static void checkEnlistment(XAResource resource, Object[] parameters) {
        if (parameters != null && parameters.length > 0
                && isInPackage(parameters[0], "com.arjuna.ats.internal.jdbc.")) {
            throw UnsupportedResources.buildRefusal("TransactionalDriver",
                    "it lends a connection that is still in a transaction", SUPPORTED_POOL);
        }
        UnsupportedResources.checkEnlistment(resource, SUPPORTED_POOL);
    }

    /** Must run during the enlistment, for which {@link AgroalIntegration} locks action. */
    static void checkAgroalIntegration(XAResource resource, BasicAction action) {
        if (isAgroalResource(resource) && !FIELDS.getStatusLock(action).isHeldByCurrentThread()) {
            throw UnsupportedResources.buildRefusal("Agroal's own NarayanaTransactionIntegration",
                    "a timeout or setRollbackOnly during a borrow lets a statement commit alone", SUPPORTED_POOL);
        }
    }

    static boolean isAgroalResource(XAResource resource) {
        return isInPackage(resource, "io.agroal.");
    }

    private static boolean isInPackage(Object object, String packagePrefix) {
        return object != null && object.getClass().getName().startsWith(packagePrefix);
    }
}
