package io.xalog.client;

import io.xalog.v1.Error;

/** The store no longer has the snapshot. Create a new one, and repeat all of its reads. */
public final class SnapshotExpiredException extends XalogException {
    private static final long serialVersionUID = 1L;

    SnapshotExpiredException(Error error) {
        super(error, true, null);
    }
}
