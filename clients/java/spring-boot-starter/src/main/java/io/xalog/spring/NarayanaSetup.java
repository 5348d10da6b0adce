package io.xalog.spring;

import com.arjuna.ats.arjuna.common.CoreEnvironmentBeanException;
import com.arjuna.ats.arjuna.common.MetaObjectStoreEnvironmentBean;
import com.arjuna.ats.arjuna.common.arjPropertyManager;
import com.arjuna.ats.jta.common.jtaPropertyManager;
import io.xalog.client.log.DecisionLog;
import java.util.List;
import org.springframework.util.Assert;

/** Applies xalog.narayana to Narayana, which is a singleton that reads its settings once. */
final class NarayanaSetup {
    private static XalogProperties.Narayana appliedSettings;

    private NarayanaSetup() {
    }

    static synchronized void applySettings(XalogProperties.Narayana settings) throws CoreEnvironmentBeanException {
        Assert.hasText(settings.nodeIdentifier(),
                "xalog.narayana.node-identifier is missing; it must be unique to this JVM and survive its restarts,"
                        + " unless xalog.diskless is set");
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
    }

    /** The client reads them as system properties, because they apply to the JVM's one manager. */
    static synchronized void applyDisklessSettings(XalogProperties properties) {
        Assert.state(properties.narayana().logDirectory() == null && appliedSettings == null,
                "xalog.diskless is set, so the decisions in xalog.narayana.log-directory would never be delivered;"
                        + " remove that property once none of its branches is in doubt");
        System.setProperty(DecisionLog.DISKLESS_PROPERTY, "true");
        System.setProperty("xalog.allowUnreplicatedStores", Boolean.toString(properties.allowUnreplicatedStores()));
    }
}
