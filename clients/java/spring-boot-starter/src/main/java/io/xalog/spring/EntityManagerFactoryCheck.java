package io.xalog.spring;

import jakarta.transaction.Synchronization;
import jakarta.transaction.TransactionSynchronizationRegistry;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.springframework.beans.factory.FactoryBean;
import org.springframework.beans.factory.config.DestructionAwareBeanPostProcessor;
import org.springframework.context.ApplicationContext;
import org.springframework.util.Assert;
import org.springframework.util.ClassUtils;

/**
 * Rolls transactions back once Spring destroys an EntityManagerFactory bean, because Hibernate then skips
 * the flush at commit without an error. Until then they commit, so that an executor can finish its tasks.
 * ContextClosedEvent is no usable condition: a failed start publishes none, and a failing listener skips the others.
 */
final class EntityManagerFactoryCheck implements DestructionAwareBeanPostProcessor {
    private static final String FACTORY_TYPE_NAME = "jakarta.persistence.EntityManagerFactory";

    private final Set<String> destroyedBeanNames = ConcurrentHashMap.newKeySet();
    /** Null without JPA. */
    private final Class<?> factoryType;
    private volatile boolean hasFactory;

    EntityManagerFactoryCheck(ApplicationContext context) {
        factoryType = ClassUtils.isPresent(FACTORY_TYPE_NAME, context.getClassLoader())
                ? ClassUtils.resolveClassName(FACTORY_TYPE_NAME, context.getClassLoader()) : null;
    }

    /**
     * The check must follow Hibernate's synchronization, or the factory could close between the two. One that is
     * registered during the completion follows all that exist by then.
     */
    void registerCheck(TransactionSynchronizationRegistry registry) {
        if (hasFactory) {
            Object transactionKey = registry.getTransactionKey();
            registry.registerInterposedSynchronization(new BeforeCompletion(() -> {
                // An imported transaction completes on a thread without it, and can have no JDBC beside xalog.
                if (transactionKey.equals(registry.getTransactionKey())) {
                    registry.registerInterposedSynchronization(new BeforeCompletion(this::checkNotDestroyed));
                } else {
                    checkNotDestroyed();
                }
            }));
        }
    }

    private void checkNotDestroyed() {
        Assert.state(destroyedBeanNames.isEmpty(), () -> "the context has destroyed the EntityManagerFactory "
                + String.join(", ", destroyedBeanNames) + ", so this transaction could commit without its entities");
    }

    /** A running application may replace a factory, which must not stop all later transactions. */
    @Override
    public Object postProcessBeforeInitialization(Object bean, String beanName) {
        if (beanName != null) {
            destroyedBeanNames.remove(beanName);
        }
        return bean;
    }

    /** Spring calls it when it creates bean. */
    @Override
    public boolean requiresDestruction(Object bean) {
        if (factoryType == null) {
            return false;
        }
        Class<?> beanType = bean instanceof FactoryBean<?> factoryBean ? factoryBean.getObjectType() : bean.getClass();
        if (beanType == null || !factoryType.isAssignableFrom(beanType)) {
            return false;
        }
        hasFactory = true;
        return true;
    }

    @Override
    public void postProcessBeforeDestruction(Object bean, String beanName) {
        destroyedBeanNames.add(beanName);
    }

    record BeforeCompletion(Runnable action) implements Synchronization {
        @Override
        public void beforeCompletion() {
            action.run();
        }

        @Override
        public void afterCompletion(int status) {
        }
    }
}
