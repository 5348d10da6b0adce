package io.xalog.client.atomikos;

import java.lang.reflect.Field;

/** Replaces the components for which Atomikos has no setting. */
final class PrivateFields {
    private PrivateFields() {
    }

    /** instance is null for a static field. */
    static void setField(Class<?> type, String fieldName, Object instance, Object value) {
        try {
            Field field = type.getDeclaredField(fieldName);
            field.setAccessible(true);
            field.set(instance, value);
        } catch (ReflectiveOperationException | RuntimeException exception) {
            throw new IllegalStateException(
                    "cannot set " + type.getName() + "." + fieldName + "; use Atomikos 6.0: " + exception, exception);
        }
    }
}
