package io.xalog.records;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The encoding of values. It ignores annotations and getters, which an application adds for its own JSON. */
final class Cbor {
    static final CBORMapper MAPPER = createBuilder().build();
    /** Gives equal values the same bytes in every JVM, although hash codes and iteration orders differ. */
    private static final CBORMapper CANONICAL_MAPPER = createBuilder()
            .addModule(new SimpleModule()
                    .addSerializer(Set.class, new UnorderedSerializer())
                    .addSerializer(Map.class, new UnorderedSerializer()))
            .build();

    /** Writes the sorted encodings of a set's elements or a map's entries. */
    private static final class UnorderedSerializer extends JsonSerializer<Object> {
        @Override
        public void serialize(Object value, JsonGenerator generator, SerializerProvider provider) throws IOException {
            Stream<?> elements = value instanceof Map<?, ?> map
                    ? map.entrySet().stream().map(entry -> Arrays.asList(entry.getKey(), entry.getValue()))
                    : ((Set<?>) value).stream();
            generator.writeObject(elements.map(Cbor::encodeCanonically).sorted(Arrays::compare).toList());
        }
    }

    private Cbor() {
    }

    private static CBORMapper.Builder createBuilder() {
        return CBORMapper.builder()
                .addModule(new JavaTimeModule())
                .disable(MapperFeature.USE_ANNOTATIONS, MapperFeature.AUTO_DETECT_IS_GETTERS,
                        MapperFeature.USE_GETTERS_AS_SETTERS)
                .addModule(new SimpleModule().setSerializerModifier(new ComponentFilter()))
                .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
                        DeserializationFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE,
                        DeserializationFeature.ACCEPT_FLOAT_AS_INT)
                .enable(SerializationFeature.WRITE_DATES_WITH_ZONE_ID)
                .disable(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS, SerializationFeature.FAIL_ON_EMPTY_BEANS,
                        SerializationFeature.FLUSH_AFTER_WRITE_VALUE);
    }

    /** Writes only a record's components, and refuses other beans, which could lose state or be unreadable. */
    private static final class ComponentFilter extends BeanSerializerModifier {
        private static final long serialVersionUID = 1L;

        @Override
        public List<BeanPropertyWriter> changeProperties(
                SerializationConfig configuration, BeanDescription bean, List<BeanPropertyWriter> properties) {
            Class<?> type = bean.getBeanClass();
            checkArgument(type.isRecord(), "%s is not a record", type.getName());
            List<String> names = Stream.of(type.getRecordComponents()).map(RecordComponent::getName).toList();
            properties.removeIf(property -> !names.contains(property.getName()));
            return properties;
        }
    }

    static byte[] encodeValue(Object value) {
        return encodeValue(MAPPER, value);
    }

    static byte[] encodeCanonically(Object value) {
        return encodeValue(CANONICAL_MAPPER, value);
    }

    private static byte[] encodeValue(CBORMapper mapper, Object value) {
        try {
            return mapper.writeValueAsBytes(value);
        } catch (IOException exception) {
            throw new IllegalArgumentException(
                    "cannot encode a " + value.getClass().getName() + ": " + exception.getMessage(), exception);
        }
    }

    /** The message omits that of the cause, which may quote the stored bytes. */
    static <V> V decodeValue(Key key, byte[] bytes, Class<V> type) {
        try {
            return MAPPER.readValue(bytes, type);
        } catch (IOException exception) {
            String fieldName = exception instanceof JsonMappingException mapping && !mapping.getPath().isEmpty()
                    ? "." + mapping.getPath().get(0).getFieldName() : "";
            throw new IllegalStateException(key.keyspace() + fieldName + ": the stored value of " + key
                    + " is not a valid " + type.getName(), exception);
        }
    }
}
