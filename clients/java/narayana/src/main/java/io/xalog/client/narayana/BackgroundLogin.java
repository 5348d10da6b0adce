package io.xalog.client.narayana;

import io.agroal.pool.ConnectionHandler;
import io.agroal.pool.ConnectionPool;
import java.lang.invoke.VarHandle;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Grows a pool on other threads. Agroal logs in on the borrower's, by default without a timeout. */
final class BackgroundLogin {
    private static final VarHandle ALL_CONNECTIONS = NarayanaFields.findField(ConnectionPool.class, "allConnections");
    private static final long THREAD_IDLE_SECONDS = 10;

    private final ConnectionPool pool;
    /** Agroal runs no more logins at once than it has threads. */
    private final ThreadPoolExecutor executor;

    BackgroundLogin(ConnectionPool pool) {
        this.pool = pool;
        int threadCount = pool.getConfiguration().maxSize();
        executor = new ThreadPoolExecutor(
                threadCount, threadCount, THREAD_IDLE_SECONDS, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), task -> {
                    Thread thread = new Thread(task, "xalog-pool-login");
                    thread.setDaemon(true);
                    return thread;
                });
        executor.allowCoreThreadTimeOut(true);
    }

    /** With flushOnClose, the pool would discard the new connection before the borrower gets it. */
    boolean isLoginNeeded() {
        List<?> handlers = (List<?>) ALL_CONNECTIONS.get(pool);
        if (handlers.size() >= pool.getConfiguration().maxSize() || pool.getConfiguration().flushOnClose()) {
            return false;
        }
        for (Object handler : handlers) {
            if (((ConnectionHandler) handler).isAcquirable()) {
                return false;
            }
        }
        return true;
    }

    /** Adds an idle connection. A login that outlasts timeoutMillis continues. */
    void addConnection(long timeoutMillis) throws SQLException {
        CompletableFuture<Void> login = new CompletableFuture<>();
        executor.execute(() -> {
            try {
                if (!login.isDone() && isLoginNeeded()) {
                    pool.getConnection().close();
                }
            } catch (SQLException failure) {
                login.completeExceptionally(failure);
            } finally {
                // After any other exception, the borrower's own login reports it.
                login.complete(null);
            }
        });
        try {
            login.orTimeout(timeoutMillis, TimeUnit.MILLISECONDS).join();
        } catch (CompletionException failure) {
            throw failure.getCause() instanceof TimeoutException
                    ? new SQLTimeoutException("the login has outlasted the transaction's remaining " + timeoutMillis
                            + " ms")
                    : (SQLException) failure.getCause();
        }
    }
}
