package io.xalog.client.atomikos;

import java.lang.reflect.Field;

/** Accesses the components for which Atomikos has no setting or getter. */
final class PrivateFields {
    private PrivateFields() {
    }

    /** instance is null for a static field. */
    static void setField(Class<?> type, String fieldName, Object instance, Object value) {
        try {
            findField(type, fieldName).set(instance, value);
        } catch (ReflectiveOperationException | RuntimeException exception) {
            throw buildAccessError(type, fieldName, exception);
        }
    }

    static Object getField(Class<?> type, String fieldName, Object instance) {
        try {
            return findField(type, fieldName).get(instance);
        } catch (ReflectiveOperationException | RuntimeException exception) {
            throw buildAccessError(type, fieldName, exception);
        }
    }

    private static Field findField(Class<?> type, String fieldName) throws NoSuchFieldException {
        Field field = type.getDeclaredField(fieldName);
        field.setAccessible(true);
        return field;
    }

    private static IllegalStateException buildAccessError(Class<?> type, String fieldName, Exception cause) {
        return new IllegalStateException(
                "cannot access " + type.getName() + "." + fieldName + "; use Atomikos 6.0: " + cause, cause);
    }
}
