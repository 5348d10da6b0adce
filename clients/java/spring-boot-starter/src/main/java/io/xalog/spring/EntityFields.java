package io.xalog.spring;

import jakarta.persistence.Entity;
import jakarta.persistence.MappedSuperclass;
import java.lang.reflect.Field;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.lang.reflect.WildcardType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.springframework.util.ReflectionUtils;

/**
 * Reads the fields of a DTO that may lead to an entity. Their declared types decide, so that the search does not follow
 * an argument such as a servlet request into the whole server. Requires JPA.
 */
final class EntityFields {
    private static final ClassValue<List<Field>> FIELDS = new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
            return listInstanceFields(type).stream()
                    .filter(field -> mayLeadToEntity(field) && field.trySetAccessible()).toList();
        }
    };

    private EntityFields() {
    }

    static Stream<Object> streamValues(Object instance) {
        return FIELDS.get(instance.getClass()).stream().map(field -> ReflectionUtils.getField(field, instance));
    }

    /** Omits the fields of the JDK's classes, and the variables that a lambda or an inner class has captured. */
    private static List<Field> listInstanceFields(Class<?> type) {
        List<Field> fields = new ArrayList<>();
        for (Class<?> owner = type; owner != null && !owner.isSynthetic()
                && owner.getModule().isOpen(owner.getPackageName()); owner = owner.getSuperclass()) {
            try {
                for (Field field : owner.getDeclaredFields()) {
                    if (!Modifier.isStatic(field.getModifiers()) && !field.isSynthetic()) {
                        // It loads the type arguments, which may be missing too.
                        field.getGenericType();
                        fields.add(field);
                    }
                }
            } catch (LinkageError | TypeNotPresentException missingClass) {
                // A library's class may have fields for an optional dependency.
            }
        }
        return fields;
    }

    /** Only the value can tell what a type variable of the field's own class stands for. */
    private static boolean mayLeadToEntity(Field field) {
        if (streamParts(field.getGenericType()).anyMatch(TypeVariable.class::isInstance)) {
            return true;
        }
        Set<Class<?>> visitedClasses = new HashSet<>();
        Deque<Field> pendingFields = new ArrayDeque<>(List.of(field));
        while (!pendingFields.isEmpty()) {
            for (Type part : streamParts(pendingFields.remove().getGenericType()).toList()) {
                if (part instanceof Class<?> type && visitedClasses.add(type)) {
                    if (type.isAnnotationPresent(Entity.class) || type.isAnnotationPresent(MappedSuperclass.class)) {
                        return true;
                    }
                    pendingFields.addAll(listInstanceFields(type));
                }
            }
        }
        return false;
    }

    /** The classes and type variables in a type such as {@code Map<String, List<T[]>>}. */
    private static Stream<Type> streamParts(Type type) {
        if (type instanceof ParameterizedType generic) {
            return Stream.concat(Stream.of(generic.getRawType()),
                    Stream.of(generic.getActualTypeArguments()).flatMap(EntityFields::streamParts));
        }
        if (type instanceof WildcardType wildcard) {
            return Stream.of(wildcard.getUpperBounds()).flatMap(EntityFields::streamParts);
        }
        if (type instanceof GenericArrayType array) {
            return streamParts(array.getGenericComponentType());
        }
        return type instanceof Class<?> array && array.isArray() ? streamParts(array.getComponentType())
                : Stream.of(type);
    }
}
