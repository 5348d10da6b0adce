package io.xalog.client.jdbc;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import javax.sql.XAConnection;
import javax.transaction.xa.XAResource;

/** A pool's or an application's XAResource may wrap the driver's, and the interface has no unwrap method. */
final class ResourceWrappers {
    private static final ClassValue<List<Field>> DELEGATE_FIELDS = new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
            return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
                    .flatMap(ResourceWrappers::listFields)
                    .filter(field -> !Modifier.isStatic(field.getModifiers()))
                    .filter(field -> XAResource.class.isAssignableFrom(field.getType())
                            || XAConnection.class.isAssignableFrom(field.getType()))
                    .filter(Field::trySetAccessible)
                    .toList();
        }
    };

    private ResourceWrappers() {
    }

    /** resource, followed by those that it wraps in fields of the type XAResource or XAConnection. */
    static List<XAResource> listLayers(XAResource resource) {
        List<XAResource> layers = new ArrayList<>(Stream.ofNullable(resource).toList());
        for (int index = 0; index < layers.size(); index++) {
            for (XAResource delegate : listDelegates(layers.get(index))) {
                if (layers.stream().noneMatch(other -> other == delegate)) {
                    layers.add(delegate);
                }
            }
        }
        return layers;
    }

    /** The resources in layer's own fields. */
    static List<XAResource> listDelegates(XAResource layer) {
        return DELEGATE_FIELDS.get(layer.getClass()).stream()
                .map(field -> readField(field, layer))
                .filter(XAResource.class::isInstance)
                .map(XAResource.class::cast)
                .toList();
    }

    static Object readField(Field field, Object owner) {
        try {
            return field.get(owner);
        } catch (IllegalAccessException exception) {
            throw new IllegalStateException("cannot read " + field, exception);
        }
    }

    private static Stream<Field> listFields(Class<?> type) {
        try {
            return Stream.of(type.getDeclaredFields());
        } catch (LinkageError error) {
            // Another vendor's class may declare a field whose type is in an absent optional dependency.
            return Stream.empty();
        }
    }
}
