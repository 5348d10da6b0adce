package io.xalog.client;

/** Gives other packages a failure after which {@link Retries} repeats its work. */
public final class RetryableFailures {
    private RetryableFailures() {
    }

    public static XalogException createFailure() {
        return XalogException.createRolledBack("a lock conflict", true);
    }
}
