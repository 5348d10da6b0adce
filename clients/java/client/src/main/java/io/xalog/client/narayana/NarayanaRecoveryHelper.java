package io.xalog.client.narayana;

import com.arjuna.ats.internal.jta.recovery.arjunacore.XARecoveryModule;
import com.arjuna.ats.jta.recovery.XAResourceRecoveryHelper;
import io.xalog.client.XalogClient;
import javax.transaction.xa.XAResource;

/** Lets Narayana's periodic recovery find the in-doubt branches of one node. */
public final class NarayanaRecoveryHelper implements XAResourceRecoveryHelper {
    private final XAResource resource;

    public NarayanaRecoveryHelper(XalogClient client) {
        resource = client.createSession().getXAResource();
    }

    /** Starts Narayana's recovery manager, unless it is running, and adds a helper for each client. */
    public static void registerClients(XalogClient... clients) {
        XARecoveryModule module = XARecoveryModule.getRegisteredXARecoveryModule();
        if (module == null) {
            throw new IllegalStateException(
                    "RecoveryEnvironmentBean.recoveryModuleClassNames does not include XARecoveryModule");
        }
        for (XalogClient client : clients) {
            module.addXAResourceRecoveryHelper(new NarayanaRecoveryHelper(client));
        }
    }

    @Override
    public boolean initialise(String parameter) {
        return true;
    }

    @Override
    public XAResource[] getXAResources() {
        return new XAResource[] {resource};
    }
}
