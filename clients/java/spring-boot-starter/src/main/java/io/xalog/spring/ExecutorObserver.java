package io.xalog.spring;

import io.xalog.client.Retries;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.RejectedExecutionHandler;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Supplier;
import org.springframework.aop.Advisor;
import org.springframework.aop.interceptor.AsyncExecutionAspectSupport;
import org.springframework.aop.support.AopUtils;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.beans.factory.BeanFactory;
import org.springframework.beans.factory.BeanFactoryAware;
import org.springframework.beans.factory.SmartInitializingSingleton;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.core.task.SimpleAsyncTaskExecutor;
import org.springframework.core.task.TaskDecorator;
import org.springframework.scheduling.TaskScheduler;
import org.springframework.scheduling.annotation.AsyncAnnotationBeanPostProcessor;
import org.springframework.scheduling.concurrent.ThreadPoolTaskExecutor;
import org.springframework.util.ReflectionUtils;
import org.springframework.util.function.SingletonSupplier;

/**
 * Lets retried work see the commits of the tasks that it gives to Spring's executors, as with Async. A TaskDecorator
 * bean would disable the application's own under Spring Boot 3, so this wraps each executor's.
 */
final class ExecutorObserver implements BeanPostProcessor, BeanFactoryAware, SmartInitializingSingleton {
    private static final String DEFAULT_EXECUTOR_FIELD = "defaultExecutor";

    /** delegate is the application's decorator, or null. */
    private record ObservingDecorator(TaskDecorator delegate) implements TaskDecorator {
        @Override
        public Runnable decorate(Runnable task) {
            return Retries.observeTask(delegate == null ? task : delegate.decorate(task));
        }
    }

    /** If delegate returns normally, it may have queued the task again. */
    private record ObservingHandler(RejectedExecutionHandler delegate) implements RejectedExecutionHandler {
        @Override
        public void rejectedExecution(Runnable task, ThreadPoolExecutor executor) {
            try {
                delegate.rejectedExecution(task, executor);
            } catch (RejectedExecutionException rejection) {
                Retries.reportRejectedTask(task);
                throw rejection;
            }
        }
    }

    private ConfigurableListableBeanFactory beanFactory;

    @Override
    public void setBeanFactory(BeanFactory beanFactory) {
        this.beanFactory = (ConfigurableListableBeanFactory) beanFactory;
        this.beanFactory.getBeansOfType(AsyncAnnotationBeanPostProcessor.class, false, false).values()
                .forEach(ExecutorObserver::observeDefaultExecutor);
    }

    /** Precedes any proxy of bean. */
    @Override
    public Object postProcessBeforeInitialization(Object bean, String beanName) {
        return observeExecutor(bean);
    }

    /** The only callback for the product of a FactoryBean. */
    @Override
    public Object postProcessAfterInitialization(Object bean, String beanName) {
        return observeExecutor(bean);
    }

    /** Another bean may have replaced an executor's decorator. */
    @Override
    public void afterSingletonsInstantiated() {
        for (String name : beanFactory.getSingletonNames()) {
            observeExecutor(beanFactory.getSingleton(name));
        }
    }

    /** The executor of an AsyncConfigurer need not be a bean. Spring creates it at the first Async call. */
    private static void observeDefaultExecutor(AsyncAnnotationBeanPostProcessor processor) {
        if (new DirectFieldAccessor(processor).getPropertyValue("advisor") instanceof Advisor advisor
                && advisor.getAdvice() instanceof AsyncExecutionAspectSupport interceptor) {
            DirectFieldAccessor fields = new DirectFieldAccessor(interceptor);
            Supplier<?> supplier = (Supplier<?>) fields.getPropertyValue(DEFAULT_EXECUTOR_FIELD);
            Supplier<Executor> observingSupplier = () -> (Executor) observeExecutor(supplier.get());
            fields.setPropertyValue(DEFAULT_EXECUTOR_FIELD, SingletonSupplier.of(observingSupplier));
        }
    }

    /** Returns candidate, which may be any object or null. */
    private static Object observeExecutor(Object candidate) {
        // A scheduler also decorates the tasks that run much later, or periodically. A proxy's fields are unset.
        if (candidate instanceof TaskScheduler || AopUtils.isAopProxy(candidate)) {
            return candidate;
        }
        if (candidate instanceof ThreadPoolTaskExecutor executor && hasDefaultQueue(executor)) {
            executor.setTaskDecorator(wrapDecorator(executor));
            observeRejections(executor);
        } else if (candidate instanceof SimpleAsyncTaskExecutor executor) {
            executor.setTaskDecorator(wrapDecorator(executor));
        }
        return candidate;
    }

    /** The getter of the pool throws before the executor's initialization. */
    private static void observeRejections(ThreadPoolTaskExecutor executor) {
        if (new DirectFieldAccessor(executor).getPropertyValue("threadPoolExecutor") instanceof ThreadPoolExecutor pool
                && !(pool.getRejectedExecutionHandler() instanceof ObservingHandler)) {
            pool.setRejectedExecutionHandler(new ObservingHandler(pool.getRejectedExecutionHandler()));
        }
    }

    /** Another queue may cast its tasks, to order them by priority. */
    private static boolean hasDefaultQueue(ThreadPoolTaskExecutor executor) {
        return ReflectionUtils.findMethod(executor.getClass(), "createQueue", int.class).getDeclaringClass()
                == ThreadPoolTaskExecutor.class;
    }

    /** No executor has a getter. */
    private static TaskDecorator wrapDecorator(Object executor) {
        var decorator = (TaskDecorator) new DirectFieldAccessor(executor).getPropertyValue("taskDecorator");
        return decorator instanceof ObservingDecorator ? decorator : new ObservingDecorator(decorator);
    }
}
