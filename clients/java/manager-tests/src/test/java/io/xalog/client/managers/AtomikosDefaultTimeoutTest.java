package io.xalog.client.managers;

class AtomikosDefaultTimeoutTest extends DefaultTimeoutTest {
    AtomikosDefaultTimeoutTest() {
        super(Manager.ATOMIKOS);
    }
}
