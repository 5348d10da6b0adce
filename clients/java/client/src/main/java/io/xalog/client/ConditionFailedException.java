package io.xalog.client;

import io.xalog.v1.Error;

/**
 * A bound of increment or add, or a check, does not hold: the sailing is sold out, for example. The answer depends
 * on no undecided write, so it is not retryable.
 */
public final class ConditionFailedException extends XalogException {
    private static final long serialVersionUID = 1L;

    ConditionFailedException(Error error) {
        super(error, true, null);
    }
}
