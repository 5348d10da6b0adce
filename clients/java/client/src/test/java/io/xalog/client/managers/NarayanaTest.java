package io.xalog.client.managers;

import com.arjuna.ats.arjuna.recovery.RecoveryManager;

class NarayanaTest extends TransactionManagerTest {
    NarayanaTest() {
        super(Manager.NARAYANA);
    }

    @Override
    void stopManager() {
        RecoveryManager.manager().terminate();
    }
}
