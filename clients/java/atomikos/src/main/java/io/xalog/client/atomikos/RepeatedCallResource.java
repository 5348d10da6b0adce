package io.xalog.client.atomikos;

import com.atomikos.datasource.ResourceException;
import com.atomikos.datasource.xa.XAResourceTransaction;
import com.atomikos.datasource.xa.XATransactionalResource;
import io.xalog.client.jdbc.PostgresBranches;
import io.xalog.client.jdbc.PostgresDecisions;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import javax.transaction.xa.XAResource;

/**
 * Limits the commits that a coordinator repeats for one PostgreSQL branch. Each asks the branch's resource for a new
 * connection, and no event lies between that and the call.
 */
final class RepeatedCallResource extends XATransactionalResource {
    private static final String FIELD_NAME = "resource";

    private final XATransactionalResource target;

    private RepeatedCallResource(XATransactionalResource target) {
        super(target.getName());
        this.target = target;
    }

    /** Must follow the first commit of branch, which removes it from its resource. */
    static void installResource(XAResourceTransaction branch) {
        var target = (XATransactionalResource) PrivateFields.getField(XAResourceTransaction.class, FIELD_NAME, branch);
        PrivateFields.setField(XAResourceTransaction.class, FIELD_NAME, branch, new RepeatedCallResource(target));
    }

    @Override
    public XAResource getXAResource() {
        return limitCalls(target.getXAResource());
    }

    @Override
    protected XAResource refreshXAConnection() {
        try {
            Method method = XATransactionalResource.class.getDeclaredMethod("refreshXAConnection");
            method.setAccessible(true);
            return limitCalls((XAResource) method.invoke(target));
        } catch (ReflectiveOperationException exception) {
            throw new ResourceException("cannot reconnect to resource " + getName(), exception);
        }
    }

    private static XAResource limitCalls(XAResource resource) {
        InvocationHandler handler = (proxy, method, arguments) -> {
            boolean hasTimeout = PostgresBranches.setXaCallTimeout(resource);
            try {
                return method.invoke(PostgresDecisions.wrapResource(resource), arguments);
            } catch (InvocationTargetException exception) {
                throw exception.getCause();
            } finally {
                if (hasTimeout) {
                    PostgresBranches.clearXaCallTimeout(resource);
                }
            }
        };
        return resource == null ? null : (XAResource) Proxy.newProxyInstance(
                RepeatedCallResource.class.getClassLoader(), new Class<?>[] {XAResource.class}, handler);
    }
}
