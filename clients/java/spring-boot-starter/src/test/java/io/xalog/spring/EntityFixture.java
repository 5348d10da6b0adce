package io.xalog.spring;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.xalog.spring.JpaConfigurations.SpringFactory;
import io.xalog.spring.XalogAutoConfigurationTest.ManagedPool;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.transaction.annotation.Propagation;
import org.springframework.transaction.support.TransactionTemplate;

/** Adds a context with Hibernate. */
abstract class EntityFixture extends DatabaseFixture {
    ConfigurableApplicationContext jpaContext;

    @BeforeAll
    void startJpaContext() {
        jpaContext = startContext(Map.of(), ManagedPool.class, SpringFactory.class);
    }

    @AfterAll
    void stopJpaContext() {
        jpaContext.close();
    }

    void runJpaRequest(ThrowingConsumer<Request> controller) throws Throwable {
        runRequest(jpaContext, manager -> controller.accept(new Request(jpaContext, manager)));
    }

    void runController(boolean isOpenInView, ThrowingConsumer<Request> controller) throws Throwable {
        if (isOpenInView) {
            runJpaRequest(controller);
        } else {
            plainTemplate.update(INSERT_SQL);
            controller.accept(new Request(jpaContext, null));
        }
    }

    void assertSlots(long bookingCount, Integer... slotCounts) {
        assertEquals(100 * bookingCount, readCounters(sailing).get(1));
        assertEquals(List.of(slotCounts),
                plainTemplate.queryForList("SELECT slots FROM voyages ORDER BY id", Integer.class));
    }

    static void commitWork(Request request, Runnable work) {
        TransactionTemplate template = request.createTemplate();
        template.setPropagationBehavior(Propagation.REQUIRES_NEW.value());
        template.executeWithoutResult(status -> work.run());
    }
}
