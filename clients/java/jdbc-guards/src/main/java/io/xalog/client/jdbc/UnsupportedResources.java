package io.xalog.client.jdbc;

import io.xalog.client.internal.xa.ManagerAdapter;
import java.lang.reflect.Proxy;
import javax.sql.XAConnection;
import javax.transaction.xa.XAResource;

/** For the managers' adapters: refuses the databases, pools and wrappers that split a transaction under any manager. */
public final class UnsupportedResources {
    private UnsupportedResources() {
    }

    /** Throws IllegalStateException, which names the replacement. supportedPool is the manager's. */
    public static void checkResource(XAResource resource, String supportedPool) {
        if (ManagerAdapter.isXalogResource(resource)) {
            return;
        }
        for (XAResource layer : ResourceWrappers.listLayers(resource)) {
            String className = layer.getClass().getName();
            if (className.startsWith("org.h2.")) {
                throw buildRefusal("H2", "it votes to commit a branch that a deadlock has rolled back", "PostgreSQL");
            }
            if (className.startsWith("org.apache.derby.")) {
                throw buildRefusal("Derby", "a statement after the timeout commits alone", "PostgreSQL");
            }
            if (Proxy.isProxyClass(layer.getClass()) || className.contains("CGLIB$$")) {
                throw buildRefusal("a dynamic proxy of an XAResource", "it can hide an aborted PostgreSQL branch",
                        "the target, or a class that has it in a field of the type XAResource");
            }
        }
        // The package name also matches Tomcat's copy.
        if (PostgresBranches.listListeners(resource).anyMatch(pool -> pool.getClass().getName().contains(".dbcp2."))) {
            throw buildRefusal("DBCP", "a statement of a rollback-only transaction commits alone", supportedPool);
        }
    }

    /**
     * For Transaction.enlistResource. Also refuses another driver's own resource, because the client can neither
     * identify its pool nor close its connection at a timeout.
     */
    public static void checkEnlistment(XAResource resource, String supportedPool) {
        checkResource(resource, supportedPool);
        if (resource instanceof XAConnection && !PostgresBranches.isPostgresBranch(resource)) {
            throw buildRefusal("the direct enlistment of " + resource.getClass().getName(),
                    "a statement after a timeout or setRollbackOnly can commit alone", supportedPool);
        }
    }

    public static IllegalStateException buildRefusal(String product, String defect, String replacement) {
        return new IllegalStateException(
                "xalog does not support " + product + ", because " + defect + "; use " + replacement);
    }
}
