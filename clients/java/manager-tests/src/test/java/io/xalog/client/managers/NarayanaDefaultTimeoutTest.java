package io.xalog.client.managers;

class NarayanaDefaultTimeoutTest extends DefaultTimeoutTest {
    NarayanaDefaultTimeoutTest() {
        super(Manager.NARAYANA);
    }
}
