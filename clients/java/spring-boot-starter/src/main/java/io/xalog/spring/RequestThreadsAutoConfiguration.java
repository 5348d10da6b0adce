package io.xalog.spring;

import io.xalog.client.Retries;
import org.springframework.beans.factory.InitializingBean;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.context.properties.bind.Binder;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Lazy;
import org.springframework.core.env.Environment;
import org.springframework.web.context.request.RequestContextHolder;

/** Tells {@link Retries#setRequestThreads} the size of the web server's thread pool. */
@AutoConfiguration
@ConditionalOnClass(RequestContextHolder.class)
public class RequestThreadsAutoConfiguration {
    /** Spring Boot's default for Tomcat and for Jetty. */
    private static final int DEFAULT_THREAD_COUNT = 200;

    @Bean("xalogRequestThreads")
    @Lazy(false)
    InitializingBean createRequestThreadsInitializer(Environment environment) {
        Binder binder = Binder.get(environment);
        int threadCount = binder.bind("server.tomcat.threads.max", Integer.class).orElseGet(
                () -> binder.bind("server.jetty.threads.max", Integer.class).orElse(DEFAULT_THREAD_COUNT));
        // Virtual threads have no pool that could be exhausted.
        boolean hasPool = !binder.bind("spring.threads.virtual.enabled", Boolean.class).orElse(false);
        return () -> Retries.setRequestThreads(
                threadCount, () -> hasPool && RequestContextHolder.getRequestAttributes() != null);
    }
}
