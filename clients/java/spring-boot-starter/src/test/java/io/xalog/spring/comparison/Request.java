package io.xalog.spring.comparison;

import io.xalog.spring.comparison.Orders.Item;
import io.xalog.spring.comparison.Orders.Order;
import io.xalog.spring.comparison.Orders.PlainOrder;
import io.xalog.spring.comparison.Orders.VersionedOrder;
import io.xalog.spring.comparison.Program.Step;
import jakarta.persistence.EntityManager;
import jakarta.persistence.EntityManagerFactory;
import java.util.List;
import org.springframework.context.ApplicationContext;
import org.springframework.orm.jpa.EntityManagerHolder;
import org.springframework.orm.jpa.SharedEntityManagerCreator;
import org.springframework.transaction.PlatformTransactionManager;
import org.springframework.transaction.annotation.Propagation;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionTemplate;

/** Interprets one program. A subclass decides where its slots are stored. */
abstract class Request {
    final ApplicationContext context;
    final int orderId;
    private final Program program;
    private final Class<? extends Order> orderClass;
    private final EntityManagerFactory factory;
    private final EntityManager manager;
    /** Null until the controller loads it. */
    private Order controllerOrder;

    /** The failure of a transaction after which its caller continues. */
    static final class InjectedFailure extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    Request(ApplicationContext context, Program program, int orderId) {
        this.context = context;
        this.program = program;
        this.orderId = orderId;
        orderClass = program.isVersioned() ? VersionedOrder.class : PlainOrder.class;
        factory = context.getBean(EntityManagerFactory.class);
        manager = SharedEntityManagerCreator.createSharedEntityManager(factory);
    }

    abstract void takeSlot();

    /** Runs body in a new transaction, or throws InjectedFailure. argument is an entity that body uses, or null. */
    abstract void runRetriedTransaction(Order argument, Runnable body);

    /** Returns the exception that ends the request, or null. */
    RuntimeException runProgram() {
        // OpenEntityManagerInViewInterceptor does the same, but needs spring-web.
        try (EntityManager requestManager = factory.createEntityManager()) {
            if (program.isOpenInView()) {
                TransactionSynchronizationManager.bindResource(factory, new EntityManagerHolder(requestManager));
            }
            runSteps(program.steps());
            return null;
        } catch (RuntimeException failure) {
            return failure;
        } finally {
            TransactionSynchronizationManager.unbindResourceIfPossible(factory);
        }
    }

    private void runSteps(List<Step> steps) {
        for (Step step : steps) {
            try {
                runStep(step);
            } catch (InjectedFailure expected) {
                // The step's transaction has rolled back.
            }
        }
    }

    private void runStep(Step step) {
        Runnable body = () -> runSteps(step.body());
        Runnable failingBody = () -> {
            body.run();
            throw new InjectedFailure();
        };
        switch (step.operation()) {
            case LOAD -> controllerOrder = findOrder();
            case ASSIGN -> bookSlot(() -> getOrder().booked++);
            case FIND -> bookSlot(() -> findOrder().booked++);
            case MERGE -> bookSlot(() -> {
                getOrder().booked++;
                manager.merge(getOrder());
            });
            case QUERY -> bookSlot(manager.createQuery("UPDATE " + orderClass.getSimpleName()
                    + " SET booked = booked + 1 WHERE id = :id").setParameter("id", orderId)::executeUpdate);
            case ADD_NOTE -> bookSlot(() -> getOrder().notes.add("booked"));
            case ADD_ITEM -> bookSlot(() -> getOrder().items.add(new Item()));
            case FLUSH -> manager.flush();
            case REQUIRED -> runScope(Propagation.REQUIRED, body);
            case REQUIRES_NEW -> runScope(Propagation.REQUIRES_NEW, body);
            case FAILING_REQUIRED -> runScope(Propagation.REQUIRED, failingBody);
            case FAILING_REQUIRES_NEW -> runScope(Propagation.REQUIRES_NEW, failingBody);
            case READ_ONLY -> {
                TransactionTemplate template = createTemplate(Propagation.REQUIRED);
                template.setReadOnly(true);
                template.executeWithoutResult(status -> body.run());
            }
            case SUPPORTS -> runScope(Propagation.SUPPORTS, () -> {
                findOrder();
                body.run();
            });
            case AFTER_COMMIT -> runAfterCommit(() -> runScope(Propagation.REQUIRES_NEW, body));
            case NOT_SUPPORTED -> runScope(Propagation.NOT_SUPPORTED, () -> runScope(Propagation.REQUIRES_NEW, body));
            // Without open-in-view, the starter can see the controller's detached order only as an argument.
            case RETRIED -> runRetriedTransaction(program.isOpenInView() ? null : controllerOrder, body);
            default -> throw new IllegalArgumentException("unknown operation " + step.operation());
        }
    }

    private void bookSlot(Runnable orderChange) {
        orderChange.run();
        takeSlot();
    }

    private Order findOrder() {
        return manager.find(orderClass, orderId);
    }

    private Order getOrder() {
        return controllerOrder == null ? findOrder() : controllerOrder;
    }

    private TransactionTemplate createTemplate(Propagation propagation) {
        TransactionTemplate template = new TransactionTemplate(context.getBean(PlatformTransactionManager.class));
        template.setPropagationBehavior(propagation.value());
        return template;
    }

    void runScope(Propagation propagation, Runnable body) {
        createTemplate(propagation).executeWithoutResult(status -> body.run());
    }

    private static void runAfterCommit(Runnable hook) {
        TransactionSynchronizationManager.registerSynchronization(new TransactionSynchronization() {
            @Override
            public void afterCommit() {
                hook.run();
            }
        });
    }
}
