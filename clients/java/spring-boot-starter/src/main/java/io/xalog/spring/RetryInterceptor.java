package io.xalog.spring;

import io.xalog.client.Retries;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.springframework.aop.ProxyMethodInvocation;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.util.function.SingletonSupplier;

/** Implements {@link RetryTransaction}. */
final class RetryInterceptor implements MethodInterceptor {
    /** Lazy, because Spring creates advisors before it can bind properties. */
    private final SingletonSupplier<XalogProperties> properties;

    RetryInterceptor(ObjectProvider<XalogProperties> provider) {
        properties = SingletonSupplier.of(provider::getObject);
    }

    @Override
    public Object invoke(MethodInvocation invocation) throws Throwable {
        if (TransactionSynchronizationManager.isActualTransactionActive()) {
            return invocation.proceed();
        }
        // An invocation passes each interceptor once, so only a clone begins a new transaction.
        return Retries.callTransaction(properties.obtain().retryTimeout(),
                () -> ((ProxyMethodInvocation) invocation).invocableClone().proceed());
    }
}
