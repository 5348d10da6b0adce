package io.xalog.example;

import io.xalog.records.RecordConditionException;
import io.xalog.records.Row;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Runs numbered orders until it is killed. Every process derives the same requests from an order's number, so copies
 * race, and a new process repeats those that a killed one has left half done.
 */
final class OrderProcess {
    static final int SAILING_COUNT = 1000;
    static final int CUSTOMER_COUNT = 100;
    private static final int THREAD_COUNT = 4;
    private static final int ORDERS_PER_SAILING = 40;

    private OrderProcess() {
    }

    /** Takes the fleet file and the first order's number. Prints each result, and each refusal's name. */
    public static void main(String[] arguments) {
        FreightService service = FreightFixture.startApplication(arguments[0], "--xalog.records.sweep-interval=200ms")
                .getBean(FreightService.class);
        AtomicInteger nextNumber = new AtomicInteger(Integer.parseInt(arguments[1]));
        for (int index = 0; index < THREAD_COUNT; index++) {
            new Thread(() -> {
                for (;;) {
                    try {
                        runOrder(service, nextNumber.getAndIncrement());
                    } catch (RecordConditionException refusal) {
                        System.out.println("result " + refusal.getName());
                    } catch (RuntimeException failure) {
                        failure.printStackTrace();
                    }
                }
            }).start();
        }
    }

    private static void runOrder(FreightService service, int number) {
        SplittableRandom random = new SplittableRandom(number);
        int sailingId = number / ORDERS_PER_SAILING % SAILING_COUNT;
        Quote quote = service.createQuote(sailingId, random.nextInt(CUSTOMER_COUNT)).orElseThrow();
        Supplier<Cargo> cargo = () -> new Cargo(sailingId + "-" + random.nextInt(100), random.nextInt(1, 4), 10);
        String id = String.valueOf(number);
        Row<Shipment> row = printResult(service.holdSlots(id, quote, cargo.get(),
                Duration.ofMillis(random.nextInt(500))));
        if (random.nextInt(4) > 0) {
            row = printResult(service.confirmHold(id + "-confirm", row));
        }
        if (random.nextInt(3) == 0) {
            Quote nextQuote = service.createQuote((sailingId + 1) % SAILING_COUNT, quote.customerId()).orElseThrow();
            row = printResult(service.amendShipment(id + "-amend", row, nextQuote, cargo.get()));
        }
        if (random.nextInt(4) == 0) {
            printResult(service.cancelShipment(id + "-cancel", row));
        }
    }

    private static Row<Shipment> printResult(Row<Shipment> row) {
        System.out.println("result " + row.getValue().id() + " " + row.getValue().revision() + " " + row);
        return row;
    }
}
