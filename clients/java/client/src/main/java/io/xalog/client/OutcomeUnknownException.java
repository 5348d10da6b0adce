package io.xalog.client;

import io.xalog.v1.Error;
import io.xalog.v1.ErrorCode;
import javax.transaction.xa.Xid;

/**
 * A one-phase commit got no response, and the node stayed unreachable for the request timeout, or the
 * outcome may have expired. It is not retryable, because the commit may have taken effect;
 * {@link XalogFleet#resolveOutcome} or {@link XalogClient#resolveOutcome} asks again.
 */
public final class OutcomeUnknownException extends XalogException {
    private static final long serialVersionUID = 1L;

    private final io.xalog.v1.Xid xid;

    OutcomeUnknownException(XalogXid xid, String reason, Throwable cause) {
        super(createError(xid, reason), true, cause);
        this.xid = xid.message();
    }

    private static Error createError(XalogXid xid, String reason) {
        String message = "the outcome of XID " + xid + " is unknown: " + reason;
        return Error.newBuilder().setCode(ErrorCode.ERROR_CODE_UNAVAILABLE).setMessage(message).build();
    }

    public Xid getXid() {
        return new XalogXid(xid);
    }
}
