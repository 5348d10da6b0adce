package io.xalog.spring;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.springframework.boot.context.properties.bind.Binder;
import org.springframework.boot.convert.DurationStyle;
import org.springframework.context.ApplicationContext;
import org.springframework.transaction.TransactionManager;
import org.springframework.transaction.jta.JtaTransactionManager;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;

/** Applies spring.transaction and the application's customizers and listeners, as Spring Boot does to its managers. */
final class ManagerSettings {
    /** In Spring Boot 3 and 4. */
    private static final List<String> CUSTOMIZERS_CLASS_NAMES = List.of(
            "org.springframework.boot.autoconfigure.transaction.TransactionManagerCustomizers",
            "org.springframework.boot.transaction.autoconfigure.TransactionManagerCustomizers");

    private ManagerSettings() {
    }

    static void applySettings(JtaTransactionManager manager, ApplicationContext context) {
        // Spring Boot 4 binds these only in an optional module.
        Binder binder = Binder.get(context.getEnvironment());
        binder.bind("spring.transaction.default-timeout", String.class)
                .map(text -> DurationStyle.detectAndParse(text, ChronoUnit.SECONDS))
                .map(Duration::toSeconds)
                .ifBound(seconds -> manager.setDefaultTimeout(Math.toIntExact(seconds)));
        binder.bind("spring.transaction.rollback-on-commit-failure", Boolean.class)
                .ifBound(manager::setRollbackOnCommitFailure);
        for (String className : CUSTOMIZERS_CLASS_NAMES) {
            if (ClassUtils.isPresent(className, context.getClassLoader())) {
                Class<?> type = ClassUtils.resolveClassName(className, context.getClassLoader());
                context.getBeanProvider(type).ifAvailable(customizers -> ReflectionUtils.invokeMethod(
                        ClassUtils.getMethod(type, "customize", TransactionManager.class), customizers, manager));
            }
        }
    }
}
