package io.xalog.spring;

import io.xalog.client.Retries;
import jakarta.transaction.Status;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.apache.commons.logging.LogFactory;
import org.springframework.aop.ProxyMethodInvocation;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.transaction.jta.JtaTransactionManager;
import org.springframework.util.function.SingletonSupplier;

/** Implements {@link RetryTransaction}. */
final class RetryInterceptor implements MethodInterceptor {
    /** Lazy, because Spring creates advisors before it can bind properties. */
    private final SingletonSupplier<XalogProperties> properties;
    private final SingletonSupplier<JtaTransactionManager> manager;

    /** Passes through Retries as a result, so that no attempt follows. */
    private record FinalFailure(Exception exception) {
    }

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
        EarlierEntities entities = OptionalLibraries.HAS_JPA ? new EarlierEntities() : null;
        if (entities != null && !entities.isComparable()) {
            return invocation.proceed();
        }
        Object result = Retries.callTransaction(
                properties.obtain().retryTimeout(), () -> callAttempt((ProxyMethodInvocation) invocation, entities));
        if (result instanceof FinalFailure failure) {
            throw failure.exception();
        }
        return result;
    }

    /** entities is null without JPA. */
    private static Object callAttempt(ProxyMethodInvocation invocation, EarlierEntities entities) throws Throwable {
        if (entities != null) {
            entities.recordAttempt();
        }
        try {
            // An invocation passes each interceptor once, so only a clone begins a new transaction.
            return invocation.invocableClone().proceed();
        } catch (Exception exception) {
            String change = entities == null ? null : entities.findChange();
            if (change == null) {
                throw exception;
            }
            LogFactory.getLog(RetryInterceptor.class).info(invocation.getMethod() + " is not retried, because it has "
                    + change + " in an entity that the request loaded before the call");
            return new FinalFailure(exception);
        }
    }
}
