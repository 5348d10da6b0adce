package io.xalog.example;

import io.xalog.records.Records;
import io.xalog.spring.XalogNodes;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.springframework.boot.SpringApplication;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.transaction.jta.JtaTransactionManager;

/** One JVM of benchmarks/records. Every hold is on one sailing, for a random customer and a new container. */
final class HoldBenchmark {
    private static final long CAPACITY = 1L << 50;
    private static final int CUSTOMER_COUNT = 10_000;
    private static final long PRICE = 1800;

    private HoldBenchmark() {
    }

    /** Takes "setup", "audit", "records" or "by-hand". The other arguments are Spring's. */
    public static void main(String[] arguments) throws Exception {
        try (ConfigurableApplicationContext context = SpringApplication.run(FreightApplication.class, arguments)) {
            Records records = context.getBean(Records.class);
            switch (arguments[0]) {
                case "setup" -> records.callTransaction(transaction -> {
                    IntStream.range(0, CUSTOMER_COUNT).forEach(
                            id -> transaction.insertRow(Customer.TABLE, new Customer(id, "Customer", CAPACITY, 0)));
                    return transaction.insertRow(Sailing.TABLE, new Sailing(1, "Ship", true, PRICE, CAPACITY,
                            CAPACITY));
                });
                case "audit" -> System.out.println("result "
                        + (CAPACITY - records.findRow(Sailing.TABLE, 1).orElseThrow().getValue().freeTeu()) + " "
                        + records.streamRows(Customer.TABLE).mapToLong(row -> row.getValue().usedCredit())
                                .sum() / PRICE);
                default -> runLoad(context, arguments[0].equals("by-hand"));
            }
        }
    }

    /** Prints the number of all holds, and the latency in microseconds of each that ended in the measured interval. */
    private static void runLoad(ConfigurableApplicationContext context, boolean isHandWritten) throws Exception {
        Function<String, Long> getOption = name -> context.getEnvironment().getRequiredProperty(name, Long.class);
        FreightService service = context.getBean(FreightService.class);
        HandWrittenHolds handWritten =
                new HandWrittenHolds(context.getBean(XalogNodes.class), context.getBean(JtaTransactionManager.class));
        long startNanos = System.nanoTime();
        long measuredNanos = startNanos + (getOption.apply("start-millis") - System.currentTimeMillis()) * 1_000_000;
        long endNanos = measuredNanos + TimeUnit.SECONDS.toNanos(getOption.apply("seconds"));
        long intervalNanos = getOption.apply("interval-nanos");
        AtomicLong nextNanos = new AtomicLong(startNanos);
        LongAdder holdCount = new LongAdder();
        Callable<long[]> worker = () -> {
            LongStream.Builder latencies = LongStream.builder();
            while (System.nanoTime() < endNanos) {
                // The warm-up leaves no backlog to the measured interval.
                if (System.nanoTime() < measuredNanos) {
                    nextNanos.accumulateAndGet(System.nanoTime(), Math::max);
                }
                long intendedNanos = intervalNanos == 0 ? System.nanoTime() : nextNanos.getAndAdd(intervalNanos);
                while (System.nanoTime() < intendedNanos) {
                    LockSupport.parkNanos(intendedNanos - System.nanoTime());
                }
                ThreadLocalRandom random = ThreadLocalRandom.current();
                String id = new UUID(random.nextLong(), random.nextLong()).toString();
                Quote quote = new Quote(1, random.nextInt(CUSTOMER_COUNT), PRICE, CAPACITY);
                Cargo cargo = new Cargo(Long.toUnsignedString(random.nextLong(), Character.MAX_RADIX), 1, 9000);
                if (isHandWritten) {
                    handWritten.holdSlots(id, quote, cargo, Duration.ofHours(1));
                } else {
                    service.holdSlots(id, quote, cargo, Duration.ofHours(1));
                }
                holdCount.increment();
                long nowNanos = System.nanoTime();
                if (nowNanos >= measuredNanos && nowNanos < endNanos) {
                    latencies.add((nowNanos - intendedNanos) / 1000);
                }
            }
            return latencies.build().toArray();
        };
        ExecutorService executor = Executors.newCachedThreadPool();
        List<Future<long[]>> results =
                executor.invokeAll(Collections.nCopies(getOption.apply("threads").intValue(), worker));
        executor.shutdown();
        StringBuilder line = new StringBuilder("result " + holdCount);
        for (Future<long[]> result : results) {
            LongStream.of(result.get()).forEach(latency -> line.append(' ').append(latency));
        }
        System.out.println(line);
    }
}
