package io.xalog.client.internal.fleet;

import com.google.common.net.InetAddresses;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.tomlj.Toml;
import org.tomlj.TomlArray;
import org.tomlj.TomlParseError;
import org.tomlj.TomlParseResult;
import org.tomlj.TomlTable;

/** Parses one version of a fleet file, as the crate xalog-fleet does. proto/fleet-file-cases.toml tests both. */
final class FleetFileParser {
    private static final int MAX_STORE_COUNT = 1024;
    private static final int MAX_ADDRESS_COUNT = 16;
    private static final int MAX_PORT = 65_535;
    private static final int MAX_QUOTED_LENGTH = 100;
    private static final Pattern ADDRESS_PATTERN =
            Pattern.compile("(?:\\[([0-9A-Fa-f.]*:[0-9A-Fa-f:.]*)]|[A-Za-z0-9_.-]+):([1-9][0-9]{0,4})");
    private static final Pattern UNDECODABLE_PATTERN = Pattern.compile("[\\x00\\x{fffd}]");

    private final Path path;
    private final Map<String, String> knownIdsByName = new HashMap<>();
    private final Map<String, String> knownNamesById = new HashMap<>();
    private final List<FleetStore> stores = new ArrayList<>();
    private final Map<String, String> namesById = new HashMap<>();
    private final Map<String, String> namesByAddress = new HashMap<>();

    /** The file must not change the name or the ID of one of knownStores. */
    FleetFileParser(Path path, Collection<FleetStore> knownStores) {
        this.path = path;
        for (FleetStore store : knownStores) {
            knownIdsByName.put(store.name(), store.storeId());
            knownNamesById.put(store.storeId(), store.name());
        }
    }

    /** Throws IllegalArgumentException, whose message names the line. */
    List<FleetStore> parseStores(byte[] contents) {
        TomlTable document = parseDocument(decodeText(contents));
        checkKeys(document, List.of("store"), "[[store]]");
        Object value = document.get("store");
        if (value == null || value instanceof TomlArray empty && empty.isEmpty()) {
            throw createError(1, "the file has no [[store]]");
        }
        if (!(value instanceof TomlArray tables && tables.toList().stream().allMatch(TomlTable.class::isInstance))) {
            throw createError(document, "store", "each store must start with [[store]], in double brackets");
        }
        for (int index = 0; index < tables.size(); index++) {
            int lineNumber = tables.inputPositionOf(index).line();
            if (index == MAX_STORE_COUNT) {
                throw createError(lineNumber, "the file has over " + MAX_STORE_COUNT + " stores");
            }
            addStore(tables.getTable(index), lineNumber);
        }
        return stores;
    }

    private String decodeText(byte[] contents) {
        String start = new String(contents, 0, Math.min(contents.length, 2), StandardCharsets.ISO_8859_1);
        boolean isUtf16 = start.matches("\\xff\\xfe|\\xfe\\xff");
        String text = new String(contents, isUtf16 ? StandardCharsets.UTF_16 : StandardCharsets.UTF_8);
        Matcher undecodable = UNDECODABLE_PATTERN.matcher(text);
        if (undecodable.find()) {
            throw createError(text.substring(0, undecodable.start()).split("\n", -1).length,
                    "invalid text; save the file as UTF-8");
        }
        return text.replaceFirst("^\\x{feff}", "");
    }

    private TomlTable parseDocument(String text) {
        TomlParseResult document = Toml.parse(text);
        if (!document.hasErrors()) {
            return document;
        }
        TomlParseError error = document.errors().get(0);
        // Typographic quotes and no-break spaces look like the characters that TOML expects.
        String hint = text.lines().skip(error.position().line() - 1).limit(1).flatMapToInt(String::codePoints)
                .filter(character -> character > Byte.MAX_VALUE).limit(1)
                .mapToObj("; the line has the character U+%04X"::formatted).collect(Collectors.joining());
        throw createError(error.position().line(), error.getMessage().replaceAll("\\p{Cntrl}", " ") + hint);
    }

    private void checkKeys(TomlTable table, List<String> knownKeys, String expectation) {
        for (String key : table.keySet()) {
            if (!knownKeys.contains(key)) {
                throw createError(table, key, "unknown key " + quoteValue(key) + "; expected " + expectation
                        + ", unless the file is for a later release");
            }
        }
    }

    private Object getValue(TomlTable table, int lineNumber, String key) {
        if (!table.contains(key)) {
            throw createError(lineNumber, "the store has no " + key);
        }
        return table.get(key);
    }

    private String getString(TomlTable table, int lineNumber, String key, String pattern, String expectation) {
        if (!(getValue(table, lineNumber, key) instanceof String value)) {
            throw createError(table, key, key + " must be a string in quotes");
        }
        if (!value.matches(pattern)) {
            throw createError(table, key, key + " is " + quoteValue(value) + "; expected " + expectation);
        }
        return value;
    }

    private List<String> getAddresses(TomlTable table, int lineNumber) {
        if (!(getValue(table, lineNumber, "addresses") instanceof TomlArray array && !array.isEmpty()
                && array.size() <= MAX_ADDRESS_COUNT && array.toList().stream().allMatch(String.class::isInstance))) {
            throw createError(table, "addresses", "addresses must be a list of 1 to " + MAX_ADDRESS_COUNT
                    + " strings, such as [\"a:7420\", \"b:7420\"]");
        }
        List<String> addresses = array.toList().stream().map(String.class::cast).toList();
        for (String address : addresses) {
            Matcher parts = ADDRESS_PATTERN.matcher(address);
            if (!parts.matches() || parts.group(1) != null && !InetAddresses.isInetAddress(parts.group(1))
                    || Integer.parseInt(parts.group(2)) > MAX_PORT) {
                throw createError(table, "addresses",
                        "address is " + quoteValue(address) + "; expected one HOST:PORT in each string");
            }
        }
        return addresses;
    }

    private void addStore(TomlTable table, int lineNumber) {
        checkKeys(table, List.of("name", "id", "addresses"), "name, id or addresses");
        String name = getString(table, lineNumber, "name", "[A-Za-z0-9][A-Za-z0-9_.-]{0,63}",
                "an ASCII letter or digit, and then up to 63 letters, digits, '_', '.' or '-'");
        String id = getString(table, lineNumber, "id", "\\p{XDigit}{32}", "32 hexadecimal digits")
                .toLowerCase(Locale.ROOT);
        List<String> addresses = getAddresses(table, lineNumber);
        if (namesById.containsValue(name)) {
            throw createError(table, "name", "the name " + name + " is used twice");
        }
        if (namesById.putIfAbsent(id, name) != null) {
            throw createError(table, "id", "the id " + id + " is also that of store " + namesById.get(id));
        }
        for (String address : addresses) {
            String otherName = namesByAddress.putIfAbsent(address.toLowerCase(Locale.ROOT), name);
            if (otherName != null) {
                throw createError(
                        table, "addresses", "the address " + address + " is already listed for store " + otherName);
            }
        }
        if (!knownIdsByName.getOrDefault(name, id).equals(id)) {
            throw createError(table, "id",
                    "store " + name + " had the id " + knownIdsByName.get(name) + ", which only a restart can change");
        }
        if (!knownNamesById.getOrDefault(id, name).equals(name)) {
            throw createError(table, "name",
                    "store " + id + " had the name " + knownNamesById.get(id) + ", which only a restart can change");
        }
        stores.add(new FleetStore(name, id, addresses));
    }

    /** Shows characters that look like ASCII or like nothing. */
    private static String quoteValue(String value) {
        return value.codePoints().limit(MAX_QUOTED_LENGTH)
                .mapToObj(character -> character >= ' ' && character <= '~'
                        ? Character.toString(character) : "\\u{%x}".formatted(character))
                .collect(Collectors.joining("", "\"", "\""));
    }

    private IllegalArgumentException createError(TomlTable table, String key, String reason) {
        return createError(table.inputPositionOf(List.of(key)).line(), reason);
    }

    private IllegalArgumentException createError(int lineNumber, String reason) {
        return new IllegalArgumentException("invalid fleet file \"" + path + "\", line " + lineNumber + ": " + reason);
    }
}
