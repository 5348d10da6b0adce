package io.xalog.client.managers;

import io.xalog.testing.HookResource;
import javax.transaction.xa.XAException;
import javax.transaction.xa.Xid;

final class VetoResource extends HookResource {
    private static final long serialVersionUID = 1L;

    VetoResource() {
        super(null, null);
    }

    @Override
    public int prepare(Xid xid) throws XAException {
        throw new XAException(XAException.XA_RBROLLBACK);
    }
}
