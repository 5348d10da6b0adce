package io.xalog.spring;

import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.arjuna.ats.arjuna.recovery.RecoveryManager;
import com.arjuna.ats.internal.jta.recovery.arjunacore.XARecoveryModule;
import com.arjuna.ats.jta.recovery.XAResourceRecoveryHelper;
import io.xalog.client.XalogXid;
import io.xalog.client.narayana.NarayanaRecoveryHelper;
import io.xalog.testing.HookResource;
import java.util.concurrent.CompletableFuture;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;
import org.springframework.beans.factory.DisposableBean;
import org.springframework.beans.factory.SmartInitializingSingleton;

/** Is destroyed after xalogNodes, between the passes of a scan that has listed its branch. */
class RemovedHelper extends XalogAutoConfigurationTest.OwnManager
        implements XAResourceRecoveryHelper, SmartInitializingSingleton, DisposableBean {
    private final CompletableFuture<Void> firstPass = new CompletableFuture<>();

    @Override
    public void afterSingletonsInstantiated() {
        NarayanaRecoveryHelper.finishFirstScan();
        XARecoveryModule.getRegisteredXARecoveryModule().addXAResourceRecoveryHelper(this);
        assertDoesNotThrow(() -> waitUntil("a scan lists the branch", () -> {
            RecoveryManager.manager().scan(() -> { });
            return firstPass.isDone();
        }));
    }

    @Override
    public boolean initialise(String parameter) {
        return true;
    }

    @Override
    public XAResource[] getXAResources() {
        XAResource resource = new HookResource(null, null) {
            private static final long serialVersionUID = 1L;

            @Override
            public Xid[] recover(int flags) {
                boolean isFirstCall = firstPass.complete(null);
                return isFirstCall ? new Xid[] {new XalogXid(1, new byte[] {1}, new byte[] {1})} : new Xid[0];
            }
        };
        return new XAResource[] {resource};
    }

    @Override
    public void destroy() {
        XARecoveryModule.getRegisteredXARecoveryModule().removeXAResourceRecoveryHelper(this);
        System.out.println("result removed");
    }
}
