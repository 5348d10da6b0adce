package io.xalog.client.jdbc;

import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLWarning;
import java.sql.Statement;
import javax.transaction.xa.XAResource;

/**
 * Adds the warnings of pgjdbc's XA calls to their connection, as the driver does itself since 42.7.13. Earlier versions
 * discard them with a private statement. Only the driver's XAResource sees this proxy of the connection.
 */
record WarningForwarder(Connection connection) implements InvocationHandler {
    /** Has no effect after the first call for a connection. */
    static void installProxy(XAResource resource) {
        for (XAResource driver : PostgresBranches.listDriverResources(resource).toList()) {
            try {
                Field field = driver.getClass().getDeclaredField("conn");
                field.setAccessible(true);
                Connection target = (Connection) field.get(driver);
                if (!Proxy.isProxyClass(target.getClass()) && !PostgresTransactions.beginsAtStart(driver)) {
                    field.set(driver, createProxy(field.getType(), new WarningForwarder(target)));
                }
            } catch (ReflectiveOperationException exception) {
                throw PostgresBranches.buildAccessError("conn", exception);
            }
        }
    }

    static Connection unwrapProxy(Connection connection) {
        return Proxy.isProxyClass(connection.getClass())
                && Proxy.getInvocationHandler(connection) instanceof WarningForwarder forwarder
                ? forwarder.connection : connection;
    }

    private static Object createProxy(Class<?> type, InvocationHandler handler) {
        return Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler);
    }

    @Override
    public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
        Object result = PostgresDecisions.callMethod(connection, method, arguments);
        return method.getName().equals("createStatement") ? wrapStatement((Statement) result) : result;
    }

    private Object wrapStatement(Statement statement) {
        return createProxy(Statement.class, (proxy, method, arguments) -> {
            Object result = PostgresDecisions.callMethod(statement, method, arguments);
            if (method.getName().equals("executeUpdate") && statement.getWarnings() != null) {
                connection.getClass().getMethod("addWarning", SQLWarning.class)
                        .invoke(connection, statement.getWarnings());
            }
            return result;
        });
    }
}
