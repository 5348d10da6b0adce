package io.xalog.spring;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import io.xalog.client.XalogException;
import io.xalog.v1.ErrorCode;
import javax.transaction.xa.XAException;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;
import org.springframework.beans.factory.DisposableBean;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Lazy;

/**
 * Narayana logs a stack trace for each one-phase commit that rolls back. A failed condition or a lock conflict at the
 * vote is routine, and reaches the caller, so this drops those warnings. A sold-out sailing would flood the log.
 */
@AutoConfiguration
@ConditionalOnClass(LoggerContext.class)
public class RefusalLogAutoConfiguration {
    private static final class RefusalFilter extends TurboFilter {
        @Override
        public FilterReply decide(
                Marker marker, Logger logger, Level level, String format, Object[] arguments, Throwable failure) {
            return failure instanceof XAException exception && isRefusal(exception)
                    && logger.getName().equals("com.arjuna.ats.jta") && !logger.isDebugEnabled()
                    ? FilterReply.DENY : FilterReply.NEUTRAL;
        }

        private static boolean isRefusal(XAException exception) {
            return exception.errorCode >= XAException.XA_RBBASE && exception.errorCode <= XAException.XA_RBEND
                    && exception.getCause() instanceof XalogException cause
                    && (cause.getCode() == ErrorCode.ERROR_CODE_CONDITION_FAILED
                            || cause.getCode() == ErrorCode.ERROR_CODE_LOCK_CONFLICT);
        }
    }

    @Bean("xalogRefusalLogFilter")
    @Lazy(false)
    DisposableBean installFilter() {
        if (!(LoggerFactory.getILoggerFactory() instanceof LoggerContext context)) {
            return () -> { };
        }
        TurboFilter filter = new RefusalFilter();
        context.addTurboFilter(filter);
        return () -> context.getTurboFilterList().remove(filter);
    }
}
