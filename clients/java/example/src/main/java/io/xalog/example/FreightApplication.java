package io.xalog.example;

import io.xalog.records.Records;
import io.xalog.records.Row;
import io.xalog.records.Schema;
import java.time.Duration;
import java.util.function.Consumer;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;

/** Takes one shipment through the freight service. It needs the groups inventory, billing and shipments. */
@SpringBootApplication
public class FreightApplication {
    @Bean
    Schema createSchema() {
        return new Schema(Sailing.TABLE, Customer.TABLE, Shipment.TABLE, Invoice.TABLE);
    }

    public static void main(String[] arguments) {
        try (ConfigurableApplicationContext context = SpringApplication.run(FreightApplication.class, arguments)) {
            runShipment(context.getBean(Records.class), context.getBean(FreightService.class), System.out::println);
        }
    }

    /** The request IDs are constant, so a second run repeats the results and changes nothing. */
    static void runShipment(Records records, FreightService service, Consumer<Object> output) {
        Sailing sailing = new Sailing(7, "Aurora", true, 1800, 100, 2_000_000);
        records.callOnce("setup", sailing, Sailing.TABLE, transaction -> {
            transaction.insertRow(Customer.TABLE, new Customer(42, "Acme", 50_000, 0));
            return transaction.insertRow(Sailing.TABLE, sailing);
        });
        Quote quote = service.createQuote(7, 42).orElseThrow();
        Row<Shipment> row = service.holdSlots("s-1", quote, new Cargo("ACMU1000001", 1, 9000), Duration.ofMinutes(15));
        output.accept(row);
        row = service.confirmHold("s-1-confirm", row);
        output.accept(row);
        row = service.amendShipment("s-1-amend", row, quote, new Cargo("ACMU2000002", 2, 20_000));
        output.accept(row);
        output.accept(service.cancelShipment("s-1-cancel", row));
        records.streamRows(Invoice.TABLE, "s-1").forEach(output);
    }
}
