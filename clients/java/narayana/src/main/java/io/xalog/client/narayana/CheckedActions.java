package io.xalog.client.narayana;

import com.arjuna.ats.arjuna.common.CoordinatorEnvironmentBean;
import com.arjuna.ats.arjuna.common.arjPropertyManager;
import com.arjuna.ats.arjuna.coordinator.CheckedActionFactory;
import java.util.function.UnaryOperator;

/** Narayana calls its CheckedActionFactory for each new transaction. */
final class CheckedActions {
    private CheckedActions() {
    }

    /** decorator gets the current factory, which may be the application's. */
    static void decorateFactory(UnaryOperator<CheckedActionFactory> decorator) {
        CoordinatorEnvironmentBean settings = arjPropertyManager.getCoordinatorEnvironmentBean();
        CheckedActionFactory factory = decorator.apply(settings.getCheckedActionFactory());
        boolean wasOverrideAllowed = settings.isAllowCheckedActionFactoryOverride();
        settings.setAllowCheckedActionFactoryOverride(true);
        settings.setCheckedActionFactory(factory);
        settings.setAllowCheckedActionFactoryOverride(wasOverrideAllowed);
    }
}
