package io.xalog.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConfigurationTest {
    @ParameterizedTest
    @ValueSource(strings = {"", "127.0.0.1", "127.0.0.1:0", "127.0.0.1:70000", "http://127.0.0.1:1", ":1", "a b:1"})
    void malformedEndpointIsNamed(String endpoint) {
        Exception error = assertThrows(IllegalArgumentException.class, () -> XalogClient.newBuilder(endpoint).build());
        assertTrue(error.getMessage().startsWith("endpoint \"" + endpoint + "\" does not have the form HOST:PORT"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"localhost:7420", " 127.0.0.1:7420\n", "[::1]:7420", "booking_inventory_1:7420"})
    void validEndpointIsAcceptedWithoutConnecting(String endpoint) {
        try (XalogClient client = XalogClient.newBuilder(endpoint).build()) {
            assertEquals("XalogClient[" + endpoint.strip() + "]", client.toString());
        }
    }

    @Test
    void invalidSettingsAreNamed() {
        XalogClient.Builder builder = XalogClient.newBuilder("127.0.0.1:7420");
        assertEquals("storeId \"abc\" is not 32 hexadecimal digits",
                assertThrows(IllegalArgumentException.class, () -> builder.setStoreId("abc")).getMessage());
        assertEquals("requestTimeout is PT0S; expected 1 to 2147483647 ms",
                assertThrows(IllegalArgumentException.class, () -> builder.setRequestTimeout(Duration.ZERO))
                        .getMessage());
    }

    @Test
    void xidPrintsInTheCommandLineForm() {
        assertEquals("1:booking-7:", new XalogXid(1, "booking-7".getBytes(UTF_8), null).toString());
        assertEquals("-2:0x00ff0a:0x30783431",
                new XalogXid(-2, new byte[] {0, -1, '\n'}, "0x41".getBytes(UTF_8)).toString());
    }
}
