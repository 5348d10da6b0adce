package io.xalog.spring;

import com.arjuna.ats.arjuna.common.CoreEnvironmentBeanException;
import com.arjuna.ats.arjuna.common.MetaObjectStoreEnvironmentBean;
import com.arjuna.ats.arjuna.common.arjPropertyManager;
import com.arjuna.ats.arjuna.recovery.RecoveryManager;
import com.arjuna.ats.jta.common.jtaPropertyManager;
import java.util.List;
import org.springframework.util.Assert;

/** One application context's use of Narayana, which is a singleton that reads its settings once. */
final class NarayanaLifecycle implements AutoCloseable {
    private static XalogProperties.Narayana appliedSettings;
    private static int contextCount;

    private NarayanaLifecycle() {
    }

    static synchronized NarayanaLifecycle startNarayana(XalogProperties.Narayana settings)
            throws CoreEnvironmentBeanException {
        Assert.hasText(settings.nodeIdentifier(),
                "xalog.narayana.node-identifier is missing; it must be unique to this JVM and survive its restarts");
        Assert.hasText(settings.logDirectory(),
                "xalog.narayana.log-directory is missing; it holds the decisions, and must be on a durable volume");
        if (appliedSettings == null) {
            arjPropertyManager.getCoreEnvironmentBean().setNodeIdentifier(settings.nodeIdentifier());
            jtaPropertyManager.getJTAEnvironmentBean().setXaRecoveryNodes(List.of(settings.nodeIdentifier()));
            new MetaObjectStoreEnvironmentBean().setObjectStoreDir(settings.logDirectory());
            // Only a recovery manager in another process needs this listener.
            arjPropertyManager.getCoordinatorEnvironmentBean().setTransactionStatusManagerEnable(false);
            appliedSettings = settings;
        }
        Assert.state(appliedSettings.equals(settings),
                () -> "xalog.narayana is " + settings + ", but this JVM has started " + appliedSettings);
        contextCount++;
        return new NarayanaLifecycle();
    }

    /** The recovery thread is not a daemon, and would keep the JVM alive. */
    @Override
    public void close() {
        synchronized (NarayanaLifecycle.class) {
            if (--contextCount == 0) {
                RecoveryManager.manager().terminate();
            }
        }
    }
}
