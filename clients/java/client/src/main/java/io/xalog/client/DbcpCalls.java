package io.xalog.client;

/**
 * For the managers' adapters. DBCP ignores the RollbackException of an enlistment in a rollback-only transaction, and
 * hands out the connection in auto-commit mode. It therefore needs another exception, which JTA forbids for any other
 * caller.
 */
public final class DbcpCalls {
    public static final String REFUSAL_MESSAGE =
            "the transaction is rollback-only, and DBCP would commit this connection's statements outside it";

    private DbcpCalls() {
    }

    /** Walks the stack, so call it only in a rollback-only transaction. The name also matches Tomcat's copy. */
    public static boolean isCalledByDbcp() {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getClassName().contains(".dbcp2.managed.")));
    }
}
