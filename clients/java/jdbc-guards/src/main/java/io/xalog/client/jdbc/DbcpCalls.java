package io.xalog.client.jdbc;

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

    /** Walks the stack, so call it only in a rollback-only transaction. */
    public static boolean isCalledByDbcp() {
        return StackWalker.getInstance().walk(frames -> frames.anyMatch(DbcpCalls::isDbcpFrame));
    }

    /** Like {@link #isCalledByDbcp}, for one of DBCP's methods. */
    public static boolean isCalledByDbcpMethod(String methodName) {
        return StackWalker.getInstance().walk(
                frames -> frames.anyMatch(frame -> isDbcpFrame(frame) && frame.getMethodName().equals(methodName)));
    }

    /** The package name also matches Tomcat's copy. */
    private static boolean isDbcpFrame(StackWalker.StackFrame frame) {
        return frame.getClassName().contains(".dbcp2.managed.");
    }
}
