package io.xalog.example;

/** One container. */
public record Cargo(String containerNumber, int teu, int kilograms) {
    public Cargo {
        if (containerNumber == null || teu < 1 || kilograms < 1) {
            throw new IllegalArgumentException("expected a containerNumber, and teu and kilograms of 1 or more");
        }
    }
}
