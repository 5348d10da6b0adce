package io.xalog.spring;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.xalog.testing.HookResource;
import jakarta.transaction.Transaction;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import javax.transaction.xa.XAResource;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.autoconfigure.orm.jpa.HibernateJpaAutoConfiguration;
import org.springframework.context.ApplicationContext;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.transaction.annotation.Propagation;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.transaction.jta.JtaTransactionManager;

/** A service as a user would write it, with hooks before and after its second node. */
@EnableAutoConfiguration(exclude = HibernateJpaAutoConfiguration.class)
class BookingApplication {
    static final Callable<Void> NO_HOOK = () -> null;

    private final XalogNodes nodes;

    BookingApplication(XalogNodes nodes) {
        this.nodes = nodes;
    }

    /**
     * With the property "crash", halts during a booking on that sailing: between the commits if its name starts with
     * "commit", and otherwise after the prepares. With the property "exit", closes the context at once.
     * With the property "load", books on that sailing from 64 threads, and prints "booked" for each booking.
     */
    public static void main(String[] arguments) throws Exception {
        ApplicationContext context = SpringApplication.run(BookingApplication.class, arguments);
        String step = context.getEnvironment().getProperty("crash");
        if (step != null) {
            boolean isDecided = step.startsWith("commit");
            XAResource crash = isDecided ? new HookResource(null, HookResource.CRASH)
                    : new HookResource(HookResource.CRASH, null);
            Callable<?> hook = () -> {
                Transaction transaction =
                        context.getBean(JtaTransactionManager.class).getTransactionManager().getTransaction();
                // A database's branch is in doubt at either step. A second enlistment has no effect.
                if (isDecided) {
                    transaction.enlistResource(crash);
                }
                context.getBeanProvider(JdbcTemplate.class)
                        .ifAvailable(database -> database.update("INSERT INTO bookings VALUES ('1')"));
                return transaction.enlistResource(crash);
            };
            context.getBean(BookingApplication.class)
                    .bookSlot(step, isDecided ? hook : NO_HOOK, isDecided ? NO_HOOK : hook);
        }
        String sailing = context.getEnvironment().getProperty("load");
        for (int index = 0; sailing != null && index < 64; index++) {
            new Thread(new FutureTask<Void>(() -> {
                while (true) {
                    context.getBean(BookingApplication.class).bookSlot(sailing, NO_HOOK, NO_HOOK);
                    System.out.println("booked");
                }
            })).start();
        }
        if (context.getEnvironment().containsProperty("exit")) {
            SpringApplication.exit(context);
            System.out.println("result closed");
        }
    }

    @RetryTransaction
    @Transactional(propagation = Propagation.REQUIRES_NEW, rollbackFor = Exception.class)
    public void bookSlot(String sailing, Callable<?> middleHook, Callable<?> lastHook) throws Exception {
        nodes.getSession("billing").increment(sailing.getBytes(UTF_8), 1);
        middleHook.call();
        nodes.getSession("inventory").increment(sailing.getBytes(UTF_8), -1, 0);
        nodes.getSession("billing").increment(sailing.getBytes(UTF_8), 99);
        lastHook.call();
    }
}
