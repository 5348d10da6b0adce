package io.xalog.client.managers;

import com.atomikos.icatch.config.Configuration;

class AtomikosTest extends TransactionManagerTest {
    AtomikosTest() {
        super(Manager.ATOMIKOS);
    }

    @Override
    void stopManager() {
        Configuration.shutdown(true);
    }
}
