package io.xalog.example;

/** The terms that a booking depends on. It fails if they have changed. */
public record Quote(long sailingId, long customerId, long pricePerTeu, long creditLimit) {
}
