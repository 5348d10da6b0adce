package io.xalog.example;

import io.xalog.client.XalogClient;
import io.xalog.testing.FleetFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.springframework.boot.SpringApplication;
import org.springframework.context.ConfigurableApplicationContext;

/** What the tests and the benchmark share. */
final class FreightFixture {
    static final List<String> STORE_NAMES = List.of("inventory", "billing", "shipments");

    private FreightFixture() {
    }

    /** endpoints are in the order of STORE_NAMES. */
    static Path writeFleetFile(Path directory, List<String> endpoints) throws IOException {
        StringBuilder text = new StringBuilder();
        for (String endpoint : endpoints) {
            try (XalogClient client = XalogClient.newBuilder(endpoint).build()) {
                text.append(FleetFiles.formatStore(STORE_NAMES.get(endpoints.indexOf(endpoint)), client.getStoreId(),
                        endpoint.replace("+", "', '")));
            }
        }
        return Files.writeString(directory.resolve("fleet.toml"), text);
    }

    static ConfigurableApplicationContext startApplication(Object fleetFile, String... options) {
        return SpringApplication.run(FreightApplication.class,
                Stream.concat(Stream.of("--xalog.fleet-file=" + fleetFile), Stream.of(options)).toArray(String[]::new));
    }
}
