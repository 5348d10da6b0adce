package io.xalog.spring;

import io.xalog.client.Retries;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.core.task.SimpleAsyncTaskExecutor;
import org.springframework.core.task.TaskDecorator;
import org.springframework.scheduling.TaskScheduler;
import org.springframework.scheduling.concurrent.ThreadPoolTaskExecutor;
import org.springframework.util.ReflectionUtils;

/**
 * Lets retried work see the commits of the tasks that it gives to an executor bean, as with Async. A TaskDecorator
 * bean would disable the application's own under Spring Boot 3, so this wraps each executor's.
 */
final class ExecutorObserver implements BeanPostProcessor {
    @Override
    public Object postProcessBeforeInitialization(Object bean, String beanName) {
        // A scheduler also decorates the tasks that run much later, or periodically.
        if (bean instanceof TaskScheduler) {
            return bean;
        }
        if (bean instanceof ThreadPoolTaskExecutor executor && hasDefaultQueue(executor)) {
            executor.setTaskDecorator(wrapDecorator(bean));
        } else if (bean instanceof SimpleAsyncTaskExecutor executor) {
            executor.setTaskDecorator(wrapDecorator(bean));
        }
        return bean;
    }

    /** Another queue may cast its tasks, to order them by priority. */
    private static boolean hasDefaultQueue(ThreadPoolTaskExecutor executor) {
        return ReflectionUtils.findMethod(executor.getClass(), "createQueue", int.class).getDeclaringClass()
                == ThreadPoolTaskExecutor.class;
    }

    /** No executor has a getter. */
    private static TaskDecorator wrapDecorator(Object executor) {
        return new DirectFieldAccessor(executor).getPropertyValue("taskDecorator") instanceof TaskDecorator decorator
                ? task -> Retries.observeTask(decorator.decorate(task)) : Retries::observeTask;
    }
}
