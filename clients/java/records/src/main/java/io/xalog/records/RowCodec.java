package io.xalog.records;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.dataformat.cbor.CBORGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.time.ZoneId;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Encodes a record as one CBOR map of indefinite length. The fixed fields come first, as unsigned integers of 8 bytes.
 * CBOR is big-endian, so a store's add leaves a valid document.
 */
final class RowCodec {
    static final int MAX_ROW_SIZE = 256 * 1024;
    /** The store's limit for a value with field updates. */
    static final int MAX_FIXED_ROW_SIZE = 4096;
    static final int MAX_FIXED_FIELD_COUNT = 16;

    private final String tableName;
    /** In the stored order. */
    private final Map<String, Component> components = new LinkedHashMap<>();
    private final List<Component> fixedComponents;

    record Component(String name, Class<?> type, boolean isFixed, boolean isCounter, Method accessor) {
        Object getValue(Record row) {
            try {
                return accessor.invoke(row);
            } catch (ReflectiveOperationException exception) {
                throw new IllegalStateException("cannot call " + accessor, exception);
            }
        }
    }

    RowCodec(String tableName, Class<? extends Record> rowClass) {
        this.tableName = tableName;
        Stream.of(rowClass.getRecordComponents()).map(this::createComponent)
                .sorted(Comparator.comparing(component -> !component.isFixed()))
                .forEach(component -> components.put(component.name(), component));
        fixedComponents = components.values().stream().filter(Component::isFixed).toList();
        checkArgument(fixedComponents.size() <= MAX_FIXED_FIELD_COUNT,
                "%s has %s fixed fields and counters; expected at most %s",
                tableName, fixedComponents.size(), MAX_FIXED_FIELD_COUNT);
    }

    private Component createComponent(RecordComponent component) {
        Class<?> type = component.getType();
        boolean isCounter = component.isAnnotationPresent(Counter.class);
        boolean isFixed = isCounter || component.isAnnotationPresent(Fixed.class);
        checkArgument(!isFixed || type == long.class || type == boolean.class && !isCounter,
                "%s.%s is a %s; expected long for @Counter, and long or boolean for @Fixed",
                tableName, component.getName(), type.getSimpleName());
        checkIsDecodable(component.getName(), Cbor.MAPPER.constructType(component.getGenericType()), new HashSet<>());
        component.getAccessor().setAccessible(true);
        return new Component(component.getName(), type, isFixed, isCounter, component.getAccessor());
    }

    /** A row stores no class names, so it could not restore the value of an Object or an interface. */
    private void checkIsDecodable(String fieldName, JavaType type, Set<JavaType> visitedTypes) {
        if (type.isMapLikeType()) {
            checkArgument(KeyField.findTypeName(type.getKeyType().getRawClass()) != null,
                    "%s.%s has map keys of the type %s; expected a type that an ID may have",
                    tableName, fieldName, type.getKeyType().toCanonical());
        }
        if (type.isContainerType()) {
            checkIsDecodable(fieldName, type.getContentType(), visitedTypes);
        } else if (type.isRecordType() && visitedTypes.add(type)) {
            for (RecordComponent component : type.getRawClass().getRecordComponents()) {
                checkIsDecodable(fieldName, Cbor.MAPPER.getTypeFactory()
                        .resolveMemberType(component.getGenericType(), type.getBindings()), visitedTypes);
            }
        }
        checkArgument(type.isContainerType() || type.isPrimitive() || type.isEnumType()
                || !type.isJavaLangObject() && !Modifier.isAbstract(type.getRawClass().getModifiers())
                || type.hasRawClass(ZoneId.class),
                "%s.%s has the type %s; expected a concrete type", tableName, fieldName, type.toCanonical());
    }

    Component getComponent(String name) {
        checkArgument(components.containsKey(name),
                "%s has no field %s, only %s", tableName, name, components.keySet());
        return components.get(name);
    }

    List<Component> getFixedComponents() {
        return fixedComponents;
    }

    /** Keeps the entries of oldBytes, unless that is null, for which this version of the record has no component. */
    byte[] encodeRow(Record row, byte[] oldBytes) {
        ByteArrayOutputStream output = new ByteArrayOutputStream(256);
        String fieldName = "";
        try (CBORGenerator generator = Cbor.MAPPER.getFactory().createGenerator(output)) {
            SerializerProvider serializers = Cbor.MAPPER.getSerializerProviderInstance();
            generator.writeStartObject();
            for (Component component : components.values()) {
                fieldName = component.name();
                generator.writeFieldName(fieldName);
                generator.configure(CBORGenerator.Feature.WRITE_MINIMAL_INTS, !component.isFixed());
                if (component.isFixed()) {
                    generator.writeNumber(convertFixedValue(component, component.getValue(row)));
                } else {
                    serializers.defaultSerializeValue(component.getValue(row), generator);
                }
            }
            if (oldBytes != null) {
                copyUnknownEntries(oldBytes, generator.enable(CBORGenerator.Feature.WRITE_MINIMAL_INTS));
            }
            generator.writeEndObject();
        } catch (IOException exception) {
            throw new IllegalArgumentException(
                    tableName + "." + fieldName + " cannot be encoded: " + exception.getMessage(), exception);
        }
        int maxSize = fixedComponents.isEmpty() ? MAX_ROW_SIZE : MAX_FIXED_ROW_SIZE;
        checkArgument(output.size() <= maxSize, "%s: a row has %s bytes; expected at most %s",
                tableName, output.size(), maxSize);
        return output.toByteArray();
    }

    long convertFixedValue(Component component, Object value) {
        Objects.requireNonNull(value, () -> tableName + "." + component.name() + " is null");
        long number = value instanceof Boolean flag ? (flag ? 1 : 0) : (Long) value;
        checkArgument(number >= 0, "%s.%s is %s; expected 0 or more", tableName, component.name(), number);
        return number;
    }

    private void copyUnknownEntries(byte[] oldBytes, JsonGenerator generator) throws IOException {
        try (JsonParser parser = Cbor.MAPPER.createParser(oldBytes)) {
            parser.nextToken();
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                if (components.containsKey(name)) {
                    parser.nextToken();
                    parser.skipChildren();
                } else {
                    generator.copyCurrentStructure(parser);
                }
            }
        }
    }
}
