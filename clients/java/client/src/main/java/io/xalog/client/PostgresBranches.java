package io.xalog.client;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import javax.sql.XAConnection;
import javax.transaction.xa.XAResource;

/**
 * For the managers' adapters. After an SQL error, PostgreSQL's PREPARE TRANSACTION rolls back without an error, and
 * pgjdbc votes to commit. No XA call shows that, so this reads the transaction state of the driver's connection.
 */
public final class PostgresBranches {
    /** The fields that can lead to that connection. A pool's XAResource wraps the driver's, and has no unwrap. */
    private static final ClassValue<List<Field>> DELEGATE_FIELDS = new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
            return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
                    .flatMap(PostgresBranches::listFields)
                    .filter(field -> !Modifier.isStatic(field.getModifiers()) && canHoldDelegate(field.getType()))
                    .filter(Field::trySetAccessible)
                    .toList();
        }
    };

    private PostgresBranches() {
    }

    /**
     * Throws IllegalStateException if resource is or wraps a PostgreSQL branch that an SQL error has aborted. Must run
     * after the transaction's last statement and before its first prepare.
     */
    public static void checkNotAborted(XAResource resource) {
        if (resource instanceof XalogXaResource) {
            return;
        }
        try {
            checkDelegates(resource, Collections.newSetFromMap(new IdentityHashMap<>()));
        } catch (ReflectiveOperationException exception) {
            throw new IllegalStateException(
                    "cannot read PostgreSQL's transaction state from " + resource + ": " + exception, exception);
        }
    }

    private static void checkDelegates(Object resource, Set<Object> visited) throws ReflectiveOperationException {
        if (!(resource instanceof XAResource || resource instanceof XAConnection) || !visited.add(resource)) {
            return;
        }
        Object owner = Proxy.isProxyClass(resource.getClass()) ? Proxy.getInvocationHandler(resource) : resource;
        for (Field field : DELEGATE_FIELDS.get(owner.getClass())) {
            Object value = field.get(owner);
            if (value == null || !isDriverConnection(field.getType())) {
                checkDelegates(value, visited);
            } else if (field.getType().getMethod("getTransactionState").invoke(value).toString().equals("FAILED")) {
                throw new IllegalStateException("an SQL error has aborted the transaction's PostgreSQL branch; to"
                        + " continue after an error, roll back to a savepoint or set autosave=always in the JDBC URL");
            }
        }
    }

    private static Stream<Field> listFields(Class<?> type) {
        try {
            return Stream.of(type.getDeclaredFields());
        } catch (NoClassDefFoundError error) {
            // Another vendor's resource may declare a field whose type is in an absent optional dependency.
            return Stream.empty();
        }
    }

    private static boolean canHoldDelegate(Class<?> type) {
        return type == Object.class || XAResource.class.isAssignableFrom(type)
                || XAConnection.class.isAssignableFrom(type) || isDriverConnection(type);
    }

    /** By name, because the driver may be absent, relocated or in another class loader. */
    private static boolean isDriverConnection(Class<?> type) {
        return type.getName().endsWith("postgresql.core.BaseConnection");
    }
}
