package io.xalog.spring;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Repeats a {@code @Transactional} method with {@link io.xalog.client.Retries}, for up to xalog.retry-timeout.
 * The method must have no effects outside its transaction. A call from within a transaction is not repeated,
 * nor is one that gets a JPA entity, whose request already has one under open-in-view, or that has changed one which
 * an earlier rollback detached: no rollback restores those.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface RetryTransaction {
}
