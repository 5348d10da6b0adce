package io.xalog.client;

import io.xalog.v1.Error;

/** A change feed's position has expired, or is from another history of the store. Start again from a snapshot. */
public final class HistoryUnavailableException extends XalogException {
    private static final long serialVersionUID = 1L;

    HistoryUnavailableException(Error error) {
        super(error, true, null);
    }
}
