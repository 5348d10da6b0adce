package io.xalog.client.internal.fleet;

import static io.xalog.testing.FleetFiles.formatStore;
import static io.xalog.testing.FleetFiles.replaceFile;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tomlj.Toml;
import org.tomlj.TomlTable;

/** Runs proto/fleet-file-cases.toml, as the Rust and Python readers' tests do. */
class FleetFileCasesTest {
    @TempDir
    private Path directory;
    private final Map<String, String> stores = new LinkedHashMap<>();

    static Stream<Named<TomlTable>> listCases() throws IOException {
        String text = Pattern.compile("ID_([ABC])")
                .matcher(Files.readString(Path.of("../../../proto/fleet-file-cases.toml")))
                .replaceAll(match -> match.group(1).toLowerCase(Locale.ROOT).repeat(32));
        return Toml.parse(text).getArray("case").toList().stream()
                .map(TomlTable.class::cast).map(table -> Named.of(table.getString("name"), table));
    }

    private void reloadFile(FleetFile file) {
        file.reload(store ->
                stores.put(store.name(), store.name() + " " + store.storeId() + " " + store.formatEndpoint()));
    }

    private void assertRefused(FleetFile file, String location, String reason) {
        Map<String, String> previousStores = Map.copyOf(stores);
        String message = assertThrows(IllegalArgumentException.class, () -> reloadFile(file)).getMessage();
        assertTrue(message.contains(location) && message.contains(reason), message);
        assertEquals(previousStores, stores);
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void caseHasItsStoresOrItsError(TomlTable testCase) throws IOException {
        Path path = directory.resolve("fleet.toml");
        FleetFile file = new FleetFile(path);
        if (testCase.contains("previous")) {
            replaceFile(path, testCase.getString("previous"));
            reloadFile(file);
        }
        String text = (testCase.getBoolean("has_bom", () -> false) ? Character.toString(0xfeff) : "")
                + testCase.getString("text").replace("\n", testCase.getString("line_ending", () -> "\n"));
        replaceFile(path, text.getBytes(testCase.getString("encoding", () -> "UTF-8")));
        if (testCase.contains("stores")) {
            reloadFile(file);
            assertEquals(testCase.getArray("stores").toList(), List.copyOf(stores.values()));
        } else {
            assertRefused(file, ", line " + testCase.getLong("line") + ": ", testCase.getString("error"));
        }
    }

    @Test
    void limitsAreEnforced() throws IOException {
        Path path = directory.resolve("fleet.toml");
        FleetFile file = new FleetFile(path);
        assertRefused(file, "cannot read", "No such file");
        String text = IntStream.rangeClosed(1, 1024)
                .mapToObj(number -> formatStore("s" + number, "%032x".formatted(number), "a:" + number))
                .collect(Collectors.joining());
        replaceFile(path, text + formatStore("last", "f".repeat(32), "b:1"));
        assertRefused(file, "line 4097", "over 1024 stores");
        replaceFile(path, text + " ".repeat(1 << 20));
        assertRefused(file, "cannot read", "over 1048576 bytes");
        replaceFile(path, "store = " + "[".repeat(100_000));
        assertRefused(file, "line 1", "");
        replaceFile(path, text);
        reloadFile(file);
        assertEquals(1024, stores.size());
    }
}
