package io.xalog.client.atomikos;

import com.atomikos.icatch.config.Configuration;
import com.atomikos.icatch.imp.TransactionServiceImp;
import com.atomikos.icatch.provider.TransactionServiceProvider;
import com.google.common.base.Throwables;
import com.google.common.reflect.Reflection;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Releases the class lock of Configuration while a forced shutdown stops service. That waits for the lock of each
 * coordinator, and a commit that holds one reads a setting when it enters a heuristic state.
 */
record ForcedShutdown(TransactionServiceProvider service) implements InvocationHandler {
    private static final String SERVICE_FIELD = "service_";
    private static final String COORDINATORS_FIELD = "allCoordinatorsByCoordinatorId";

    /** Requires the class lock of Configuration, and an initialized service. */
    static void installHandler() {
        replaceCoordinatorMap(getUnwrappedService());
        PrivateFields.setField(Configuration.class, SERVICE_FIELD, null,
                Reflection.newProxy(TransactionServiceProvider.class, new ForcedShutdown(getUnwrappedService())));
    }

    /** A forced shutdown iterates over this HashMap without the lock under which transactions change it. */
    private static void replaceCoordinatorMap(TransactionServiceProvider service) {
        synchronized (PrivateFields.getField(TransactionServiceImp.class, "shutdownSynchronizer", null)) {
            var map = (Map<?, ?>) PrivateFields.getField(TransactionServiceImp.class, COORDINATORS_FIELD, service);
            PrivateFields.setField(
                    TransactionServiceImp.class, COORDINATORS_FIELD, service, new ConcurrentHashMap<>(map));
        }
    }

    /** After a failed init(), the next one runs the plugins twice, so the handler may already be installed. */
    static TransactionServiceProvider getUnwrappedService() {
        Object service = Configuration.getTransactionService();
        return Proxy.isProxyClass(service.getClass())
                && Proxy.getInvocationHandler(service) instanceof ForcedShutdown handler
                ? handler.service : (TransactionServiceProvider) service;
    }

    @Override
    public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
        if (method.getName().equals("shutdown") && arguments[0].equals(true) && Thread.holdsLock(Configuration.class)) {
            stopService();
            Object currentService = Configuration.getTransactionService();
            if (currentService != null && currentService != proxy) {
                // The caller would remove the components of the new run.
                throw new IllegalStateException("another thread has restarted Atomikos during this shutdown");
            }
            return null;
        }
        try {
            return method.invoke(service, arguments);
        } catch (InvocationTargetException failure) {
            throw failure.getCause();
        }
    }

    /** Only wait releases a lock that a caller holds. */
    private void stopService() {
        CompletableFuture<Throwable> result = CompletableFuture
                .runAsync(() -> service.shutdown(true), task -> new Thread(task, "xalog-atomikos-shutdown").start())
                .handle((ignored, failure) -> failure == null ? null : failure.getCause());
        boolean wasInterrupted = false;
        result.thenRun(() -> {
            synchronized (Configuration.class) {
                Configuration.class.notifyAll();
            }
        });
        while (!result.isDone()) {
            try {
                Configuration.class.wait();
            } catch (InterruptedException interruption) {
                wasInterrupted = true;
            }
        }
        if (wasInterrupted) {
            Thread.currentThread().interrupt();
        }
        if (result.join() != null) {
            Throwables.throwIfUnchecked(result.join());
        }
    }
}
