package io.xalog.client.atomikos;

import com.atomikos.icatch.CompositeTransaction;
import com.atomikos.icatch.HeurMixedException;
import com.atomikos.icatch.RollbackException;
import com.atomikos.recovery.TxState;
import io.xalog.client.jdbc.EndedBranches;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Set;

/**
 * Repeats a commit or rollback that has raced with setRollbackOnly. Atomikos then throws before its first step, and
 * leaves the transaction open. The second call rolls it back. It also reports the rollback of one of the
 * {@link EndedBranches} as a mixed outcome.
 */
record RepeatingCompletion(CompositeTransaction target) implements InvocationHandler {
    private static final Set<String> COMPLETION_NAMES = Set.of("commit", "rollback");

    static CompositeTransaction wrapTransaction(CompositeTransaction target) {
        return (CompositeTransaction) Proxy.newProxyInstance(CompositeTransaction.class.getClassLoader(),
                new Class<?>[] {CompositeTransaction.class}, new RepeatingCompletion(target));
    }

    /** Returns value itself unless it is a result of {@link #wrapTransaction}. */
    static Object unwrapTransaction(Object value) {
        return value instanceof Proxy && Proxy.getInvocationHandler(value) instanceof RepeatingCompletion handler
                ? handler.target : value;
    }

    private void checkCompleteRollback(RollbackException rollback) throws HeurMixedException {
        IllegalStateException refusal = EndedBranches.findRefusal(target.getCompositeCoordinator());
        if (refusal != null) {
            HeurMixedException failure = new HeurMixedException();
            failure.initCause(refusal);
            failure.addSuppressed(rollback);
            throw failure;
        }
    }

    @Override
    public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
        // Atomikos's comparisons accept only its own class.
        Object[] targetArguments =
                arguments != null && arguments.length == 1 ? new Object[] {unwrapTransaction(arguments[0])} : arguments;
        for (boolean isRepeated = false; ; isRepeated = true) {
            try {
                return method.invoke(target, targetArguments);
            } catch (InvocationTargetException exception) {
                if (exception.getCause() instanceof RollbackException rollback) {
                    checkCompleteRollback(rollback);
                }
                if (isRepeated || !(exception.getCause() instanceof IllegalStateException)
                        || !COMPLETION_NAMES.contains(method.getName()) || target.getState() != TxState.MARKED_ABORT) {
                    throw exception.getCause();
                }
            }
        }
    }
}
