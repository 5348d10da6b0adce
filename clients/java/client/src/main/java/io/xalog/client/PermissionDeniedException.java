package io.xalog.client;

import io.xalog.v1.Error;

/** The node's access rules or roles do not permit the request to this client's certificate. It is not retryable. */
public final class PermissionDeniedException extends XalogException {
    private static final long serialVersionUID = 1L;

    PermissionDeniedException(Error error, boolean wasSent) {
        super(error, wasSent, null);
    }
}
