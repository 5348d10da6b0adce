package io.xalog.client.jdbc;

import io.xalog.client.ManagerAdapter;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Stream;
import javax.sql.XAConnection;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;

/**
 * For the managers' adapters. After an SQL error, PostgreSQL's PREPARE TRANSACTION rolls back without an error, and
 * pgjdbc votes to commit. No XA call shows that, so this reads the transaction state of the driver's connection.
 */
public final class PostgresBranches {
    /** Bounds the cost of a search from another vendor's resource, which finds nothing. */
    private static final int MAX_SEARCHED_OBJECT_COUNT = 1000;
    /** The fields that can lead to that connection. A pool's XAResource wraps the driver's, and has no unwrap. */
    private static final ClassValue<List<Field>> DELEGATE_FIELDS = cacheFields(PostgresBranches::canHoldDelegate);
    private static final ClassValue<List<Field>> REFERENCE_FIELDS = cacheFields(type -> !type.isPrimitive());

    private PostgresBranches() {
    }

    /**
     * Throws IllegalStateException if resource is or wraps a PostgreSQL branch that an SQL error has aborted. Must run
     * after the last statement of xid's transaction and before its first prepare.
     */
    public static void checkNotAborted(XAResource resource, Xid xid) {
        if (listTransactionStates(resource, xid).contains("FAILED")) {
            throw new IllegalStateException("an SQL error has aborted the transaction's PostgreSQL branch; to"
                    + " continue after an error, roll back to a savepoint or set autosave=always in the JDBC URL");
        }
    }

    /**
     * Like {@link #checkNotAborted}, for a resource that is known to lead to pgjdbc, but may hide it from reflection.
     * The driver's recover runs a query in the branch. Any failure of it throws XA_RBROLLBACK, because a failed query
     * aborts the branch itself.
     */
    public static void checkHiddenBranch(XAResource resource, Xid xid) throws XAException {
        try {
            if (!isPostgresBranch(resource, xid)) {
                resource.recover(XAResource.TMSTARTRSCAN | XAResource.TMENDRSCAN);
            }
        } catch (UnsupportedOperationException expected) {
            // The wrapper has no recover, so no query has run.
        } catch (XAException | RuntimeException exception) {
            XAException rollback = new XAException("recover has failed in the PostgreSQL branch " + xid
                    + ", as it does after an SQL error has aborted the branch");
            rollback.errorCode = XAException.XA_RBROLLBACK;
            rollback.initCause(exception);
            throw rollback;
        }
    }

    /** Whether resource, which has started xid, is or wraps one of pgjdbc. */
    public static boolean isPostgresBranch(XAResource resource, Xid xid) {
        return !listTransactionStates(resource, xid).isEmpty();
    }

    /** One element for each connection of the driver that it finds. */
    private static List<String> listTransactionStates(XAResource resource, Xid xid) {
        List<String> states = new ArrayList<>();
        if (ManagerAdapter.isXalogResource(resource)) {
            return states;
        }
        try {
            addDelegateStates(resource, createIdentitySet(), states);
            if (states.isEmpty()) {
                addReachableStates(resource, xid, states);
            }
            return states;
        } catch (ReflectiveOperationException exception) {
            throw new IllegalStateException(
                    "cannot read PostgreSQL's transaction state from " + resource + ": " + exception, exception);
        }
    }

    private static void addDelegateStates(Object resource, Set<Object> visited, List<String> states)
            throws ReflectiveOperationException {
        if (!(resource instanceof XAResource || resource instanceof XAConnection) || !visited.add(resource)) {
            return;
        }
        Object owner = getFieldOwner(resource);
        for (Field field : DELEGATE_FIELDS.get(owner.getClass())) {
            Object value = field.get(owner);
            if (value == null || !isDriverConnection(field.getType())) {
                addDelegateStates(value, visited, states);
            } else {
                states.add(field.getType().getMethod("getTransactionState").invoke(value).toString());
            }
        }
    }

    /**
     * A breadth-first search through objects of any type, such as those of an AOP proxy. It can reach the connections
     * of other transactions, so it reads only a resource that holds an XID of this one, as the driver's does.
     */
    private static void addReachableStates(XAResource resource, Xid xid, List<String> states)
            throws ReflectiveOperationException {
        Set<Object> visited = createIdentitySet();
        Queue<Object> pending = new ArrayDeque<>(List.of(resource));
        while (!pending.isEmpty() && visited.size() < MAX_SEARCHED_OBJECT_COUNT) {
            Object object = pending.remove();
            if (!visited.add(object)) {
                continue;
            }
            for (Object value : listReferences(object)) {
                if (object instanceof XAResource && value instanceof Xid other
                        && Arrays.equals(other.getGlobalTransactionId(), xid.getGlobalTransactionId())) {
                    addDelegateStates(object, createIdentitySet(), states);
                } else if (value != null) {
                    pending.add(value);
                }
            }
        }
    }

    /** The result may contain null. The JDK's own fields are not accessible. */
    private static List<Object> listReferences(Object object) throws IllegalAccessException {
        List<Object> values = new ArrayList<>();
        if (object instanceof AtomicReference<?> reference) {
            values.add(reference.get());
        } else if (object instanceof Optional<?> optional) {
            values.add(optional.orElse(null));
        }
        Object owner = getFieldOwner(object);
        for (Field field : REFERENCE_FIELDS.get(owner.getClass())) {
            values.add(field.get(owner));
        }
        return values;
    }

    private static Object getFieldOwner(Object object) {
        return Proxy.isProxyClass(object.getClass()) ? Proxy.getInvocationHandler(object) : object;
    }

    private static Set<Object> createIdentitySet() {
        return Collections.newSetFromMap(new IdentityHashMap<>());
    }

    /** Each class's accessible instance fields, inherited ones included, whose type passes typeFilter. */
    private static ClassValue<List<Field>> cacheFields(Predicate<Class<?>> typeFilter) {
        return new ClassValue<>() {
            @Override
            protected List<Field> computeValue(Class<?> type) {
                return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
                        .flatMap(PostgresBranches::listFields)
                        .filter(field -> !Modifier.isStatic(field.getModifiers()) && typeFilter.test(field.getType()))
                        .filter(Field::trySetAccessible)
                        .toList();
            }
        };
    }

    private static Stream<Field> listFields(Class<?> type) {
        try {
            return Stream.of(type.getDeclaredFields());
        } catch (LinkageError error) {
            // Another vendor's class may declare a field whose type is in an absent optional dependency.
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
