package io.xalog.client.internal.fleet;

import java.util.List;

/** One store of a fleet file. storeId has 32 hexadecimal digits in lower case. */
public record FleetStore(String name, String storeId, List<String> addresses) {
    public String formatEndpoint() {
        return String.join("+", addresses);
    }
}
