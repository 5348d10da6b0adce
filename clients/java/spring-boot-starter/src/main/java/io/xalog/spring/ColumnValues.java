package io.xalog.spring;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoField;
import java.time.temporal.Temporal;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.springframework.boot.json.JsonParser;
import org.springframework.boot.json.JsonParserFactory;

/** Compares a value with a later read of its column. A difference that is unknown here causes only a refusal. */
final class ColumnValues {
    private static final long NANOSECONDS_PER_SECOND = 1_000_000_000;
    private static final Pattern PLAIN_PARAMETER = Pattern.compile("(?i)\\?(::\\w+)?|cast\\(\\? as \\w+\\)");

    private ColumnValues() {
    }

    /** Whether writeExpression, which may be null, at most casts its parameter. */
    static boolean isPlainParameter(String writeExpression) {
        return writeExpression == null || PLAIN_PARAMETER.matcher(writeExpression).matches();
    }

    /** A column may round a number or a time, change a time's zone, pad a string, and reformat JSON text. */
    static boolean isStoredAs(Object value, Object storedValue) {
        if (value instanceof BigDecimal decimal && storedValue instanceof BigDecimal stored) {
            return decimal.setScale(stored.scale(), RoundingMode.HALF_UP).equals(stored);
        }
        if (value instanceof Double number && storedValue instanceof Double stored) {
            return number.equals(stored) || number.floatValue() == stored
                    || Double.valueOf(Float.toString(number.floatValue())).equals(stored);
        }
        Temporal time = findTime(value);
        Temporal storedTime = findTime(storedValue);
        if (time != null && storedTime != null) {
            long precision = NANOSECONDS_PER_SECOND;
            while (storedTime.getLong(ChronoField.NANO_OF_SECOND) % precision != 0) {
                precision /= 10;
            }
            return Duration.between(time, storedTime).abs().compareTo(Duration.ofNanos(precision)) < 0;
        }
        if (value instanceof String text && storedValue instanceof String stored) {
            return text.stripTrailing().equals(stored.stripTrailing()) || isSameJson(text, stored);
        }
        return Objects.equals(value, storedValue);
    }

    /** Only an object or an array counts, because other text that parses as JSON is rarely meant as JSON. */
    private static boolean isSameJson(String text, String storedText) {
        if (!Stream.of("{", "[").anyMatch(text.stripLeading()::startsWith)) {
            return false;
        }
        JsonParser parser = JsonParserFactory.getJsonParser();
        try {
            return normalizeNumbers(parser.parseList("[" + text + "]"))
                    .equals(normalizeNumbers(parser.parseList("[" + storedText + "]")));
        } catch (IllegalArgumentException invalidJson) {
            return false;
        }
    }

    private static Object normalizeNumbers(Object node) {
        if (node instanceof Map<?, ?> members) {
            return Maps.transformValues(members, ColumnValues::normalizeNumbers);
        }
        if (node instanceof List<?> elements) {
            return Lists.transform(elements, ColumnValues::normalizeNumbers);
        }
        return node instanceof Number ? new BigDecimal(node.toString()).stripTrailingZeros() : node;
    }

    /** Returns null unless value has fractions of a second. */
    private static Temporal findTime(Object value) {
        if (value instanceof Date date) {
            return Instant.ofEpochMilli(date.getTime());
        }
        return value instanceof Temporal time && time.isSupported(ChronoField.NANO_OF_SECOND) ? time : null;
    }
}
