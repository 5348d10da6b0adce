package io.xalog.spring;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.client.Retries;
import io.xalog.client.internal.Failures;
import io.xalog.testing.Polling;
import io.xalog.v1.Error;
import io.xalog.v1.ErrorCode;
import java.lang.reflect.Field;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.springframework.boot.WebApplicationType;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.web.context.request.RequestAttributes;
import org.springframework.web.context.request.RequestContextHolder;

class RequestThreadsAutoConfigurationTest {
    private static void startApplication(String... properties) {
        new SpringApplicationBuilder(RequestThreadsAutoConfiguration.class).web(WebApplicationType.NONE)
                .properties("server.tomcat.threads.max=2").properties(properties).run().close();
    }

    /** Its first attempt meets a lock conflict with that advice. Returns the number of attempts. */
    private static int runWork(boolean isRequest, int adviceMillis) {
        RequestContextHolder.setRequestAttributes(isRequest ? (RequestAttributes) Proxy.newProxyInstance(
                RequestAttributes.class.getClassLoader(), new Class<?>[] {RequestAttributes.class},
                (proxy, method, arguments) -> null) : null);
        AtomicInteger attemptCount = new AtomicInteger();
        return Retries.callTransaction(Duration.ofMinutes(10), () -> {
            if (attemptCount.incrementAndGet() == 1) {
                throw Failures.createException(Error.newBuilder().setCode(ErrorCode.ERROR_CODE_LOCK_CONFLICT)
                        .setRetryable(true).setRetryAfterUs(1000 * adviceMillis).build(), true, null);
            }
            return attemptCount.get();
        });
    }

    /** The request counts as having waited for a minute. */
    private static Thread startWaitingRequest() throws Exception {
        Thread thread = new Thread(() -> assertThrows(RuntimeException.class, () -> runWork(true, 200_000)));
        thread.start();
        Polling.waitUntil("the request waits", () -> thread.getState() == Thread.State.TIMED_WAITING);
        Field threadsField = Retries.class.getDeclaredField("requestThreads");
        Field backlogField = threadsField.getType().getDeclaredField("backlogNanos");
        Field.setAccessible(new Field[] {threadsField, backlogField}, true);
        backlogField.setLong(threadsField.get(null), Duration.ofMinutes(1).toNanos());
        return thread;
    }

    @Test
    void onlyRequestsOnTheServersPoolAreRefused() throws Exception {
        startApplication();
        Thread waiter = startWaitingRequest();
        Exception refusal = assertThrows(RuntimeException.class, () -> runWork(true, 400_000));
        String reason = refusal.getSuppressed()[0].getMessage();
        assertTrue(reason.contains("1 of the 2 request threads"), reason);
        assertEquals(2, runWork(false, 1));
        waiter.join(100);
        assertTrue(waiter.isAlive());
        waiter.interrupt();

        startApplication("spring.threads.virtual.enabled=true");
        waiter = startWaitingRequest();
        assertEquals(2, runWork(true, 1));
        waiter.join(100);
        assertTrue(waiter.isAlive());
        waiter.interrupt();
    }
}
