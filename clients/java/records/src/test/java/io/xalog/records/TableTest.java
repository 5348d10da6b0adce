package io.xalog.records;

import static io.xalog.records.Stores.assertRefuses;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/** Declarations and the stored format, without a store. */
class TableTest {
    enum Color { RED }

    record Sailing(long id, String ship, @Fixed boolean isOpen, @Counter long freeTeu) {
    }

    record Part(@JsonProperty("other") String name, boolean isSpare, @JsonIgnore int count) {
        public String getLabel() {
            throw new AssertionError("a getter is no component");
        }
    }

    record Mixed(UUID id, Color color, Instant time, LocalDate date, ZonedDateTime arrival, BigDecimal amount,
            List<Part> parts, Map<String, Long> counts, Set<String> tags, Double ratio, Duration duration) {
    }

    record Untyped(long id, List<Object> values) {
    }

    record RecordKeys(long id, Map<Part, Long> counts) {
    }

    record TextCounter(long id, @Counter String text) {
    }

    @Test
    void storedFormatIsStable() {
        Table<Sailing> table = Table.newBuilder("sailing", Sailing.class, "id").addIndex("ship", "ship").build();
        Row<Sailing> row = table.encodeRow(new Sailing(7, "A", true, 10), null);
        HexFormat hex = HexFormat.of();
        assertEquals("7361696c696e672f1507", hex.formatHex(row.key.bytes()));
        assertEquals("bf" + "6669734f70656e1b0000000000000001" + "67667265655465751b000000000000000a" + "62696407"
                + "64736869706141" + "ff", hex.formatHex(row.bytes));
        assertEquals("7361696c696e672e736869702f" + "024100" + "1507",
                hex.formatHex(table.getIndex("ship").findEntryKey(row).bytes()));
    }

    @Test
    void valuesSurviveEncodingWhateverTheirJsonAnnotations() {
        Table<Mixed> table = Table.newBuilder("mixed", Mixed.class, "id", "color", "time", "date").build();
        Mixed value = new Mixed(new UUID(1, 2), Color.RED, Instant.ofEpochSecond(-5, 123_456_789), LocalDate.MAX,
                ZonedDateTime.parse("2030-01-02T03:04:05+01:00[Europe/Paris]"), new BigDecimal("1.50"),
                List.of(new Part("é\0", true, 3)), Map.of("a", Long.MIN_VALUE), Set.of("x", "y"), null,
                Duration.ofNanos(1));
        Row<Mixed> row = table.encodeRow(value, null);
        assertEquals(value, table.decodeRow(row.key, row.bytes).getValue());
        assertArrayEquals(row.bytes, table.encodeRow(value, row).bytes);
    }

    @Test
    void keysSortAsTheirValues() {
        Table<Mixed> table = Table.newBuilder("mixed", Mixed.class, "time").build();
        List<byte[]> keys = Stream.of(Instant.MIN, Instant.ofEpochSecond(-1, 1), Instant.EPOCH,
                Instant.ofEpochSecond(0, 1), Instant.ofEpochSecond(1), Instant.MAX)
                .map(time -> table.createKey(time).bytes()).toList();
        assertEquals(keys, keys.stream().sorted(Arrays::compareUnsigned).toList());
    }

    @Test
    void canonicalEncodingIgnoresIterationOrder() {
        TreeSet<String> set = new TreeSet<>(Set.of("a", "b"));
        TreeMap<String, Set<String>> map = new TreeMap<>(Map.of("x", set, "y", set));
        TreeMap<String, Set<String>> other = new TreeMap<>(Map.of("x", set.descendingSet(), "y", set));
        assertArrayEquals(Cbor.encodeCanonically(map), Cbor.encodeCanonically(other.descendingMap()));
    }

    @Test
    void invalidDeclarationsNameTheirCause() {
        Supplier<Table.Builder<Sailing>> sailing = () -> Table.newBuilder("sailing", Sailing.class, "id");
        Map.<String, Executable>of(
                "sailing.freeTeu is a counter", () -> sailing.get().addIndex("free", "freeTeu"),
                "sailing.open cannot have a filter", () -> sailing.get().addIndex("open", Sailing::isOpen, "ship"),
                "sailing has no field shp", () -> sailing.get().addIndex("ship", "shp"),
                "sailing.ship cannot be an expiry", () -> sailing.get().setExpiry("ship"),
                "sailing.ship has neither", () -> sailing.get().build().getField("ship", long.class),
                "sailing.isOpen is a boolean", () -> sailing.get().build().getField("isOpen", long.class),
                "the name \"a/b\" is invalid", () -> Table.newBuilder("a/b", Sailing.class, "id"),
                "reserved", () -> Table.newBuilder("request", Sailing.class, "id"),
                "t.values has the type java.lang.Object", () -> Table.newBuilder("t", Untyped.class, "id"),
                "t.text is a String", () -> Table.newBuilder("t", TextCounter.class, "id"))
                .forEach((text, call) -> assertRefuses(IllegalArgumentException.class, text, call));
        assertRefuses(IllegalArgumentException.class, "t.counts has map keys",
                () -> Table.newBuilder("t", RecordKeys.class, "id"));
    }

    @Test
    void invalidValuesNameTheirField() {
        Table<Sailing> table = Table.newBuilder("sailing", Sailing.class, "ship").build();
        Map.<String, Executable>of(
                "sailing.ship is given as Integer", () -> table.createKey(7),
                "sailing.ship is null", () -> table.encodeRow(new Sailing(1, null, true, 1), null),
                "sailing: got 2 values", () -> table.createKey(List.of("a", "b")),
                "sailing.freeTeu is -1", () -> table.encodeRow(new Sailing(1, "A", true, -1), null),
                "expected at most 1024", () -> table.createKey("x".repeat(1024)),
                "expected at most 4096", () -> Table.newBuilder("sailing", Sailing.class, "id").build()
                        .encodeRow(new Sailing(1, "x".repeat(4096), true, 1), null))
                .forEach((text, call) -> assertRefuses(IllegalArgumentException.class, text, call));
        assertEquals("sailing/(\"\\x1b[2J\\x0a\")", table.createKey("\u001b[2J\n").toString());
    }

    @Test
    void routerRefusesMissingAndMisspelledKeyspaces() {
        Schema schema = new Schema(Table.newBuilder("sailing", Sailing.class, "id").addIndex("ship", "ship").build());
        assertRefuses(IllegalArgumentException.class, "the table request has no store",
                () -> StoreRouter.fromMap(schema, Map.of("sailing", "a")));
        assertRefuses(IllegalArgumentException.class, "sailing.shp has a store",
                () -> StoreRouter.fromMap(schema, Map.of("sailing", "a", "request", "b", "sailing.shp", "c")));
        StoreRouter router = StoreRouter.fromMap(schema, Map.of("sailing", "a", "request", "b", "sailing.ship", "c"));
        assertEquals(List.of("a", "a", "b", "c"), Stream.of("sailing", "sailing._catalog", "request.expiry",
                "sailing.ship").map(keyspace -> router.getStoreName(keyspace, new byte[0])).toList());
    }
}
