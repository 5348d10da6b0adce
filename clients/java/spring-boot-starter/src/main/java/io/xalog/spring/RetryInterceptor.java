package io.xalog.spring;

import io.xalog.client.Retries;
import jakarta.transaction.Status;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.springframework.aop.ProxyMethodInvocation;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.transaction.jta.JtaTransactionManager;
import org.springframework.util.function.SingletonSupplier;

/** Implements {@link RetryTransaction}. */
final class RetryInterceptor implements MethodInterceptor {
    /** Lazy, because Spring creates advisors before it can bind properties. */
    private final SingletonSupplier<XalogProperties> properties;
    private final SingletonSupplier<JtaTransactionManager> manager;

    RetryInterceptor(
            ObjectProvider<XalogProperties> propertiesProvider, ObjectProvider<JtaTransactionManager> managerProvider) {
        properties = SingletonSupplier.of(propertiesProvider::getObject);
        manager = SingletonSupplier.of(managerProvider::getObject);
    }

    @Override
    public Object invoke(MethodInvocation invocation) throws Throwable {
        // Spring's own flag stays set in the hooks that follow a commit, and is unset if JTA began the transaction.
        int status = manager.obtain().getTransactionManager().getStatus();
        if (status != Status.STATUS_NO_TRANSACTION && status != Status.STATUS_COMMITTED) {
            return invocation.proceed();
        }
        if (OptionalLibraries.HAS_JPA && BoundEntityManagers.mayHaveEntities(invocation.getArguments())) {
            return invocation.proceed();
        }
        // An invocation passes each interceptor once, so only a clone begins a new transaction.
        return Retries.callTransaction(properties.obtain().retryTimeout(),
                () -> ((ProxyMethodInvocation) invocation).invocableClone().proceed());
    }
}
