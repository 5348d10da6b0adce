package io.xalog.spring;

import com.arjuna.ats.arjuna.common.CoreEnvironmentBeanException;
import com.arjuna.ats.internal.jta.transaction.arjunacore.TransactionManagerImple;
import com.arjuna.ats.jta.TransactionManager;
import com.arjuna.ats.jta.UserTransaction;
import org.springframework.aop.Advisor;
import org.springframework.aop.support.DefaultPointcutAdvisor;
import org.springframework.aop.support.annotation.AnnotationMatchingPointcut;
import org.springframework.beans.factory.ListableBeanFactory;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.SmartInitializingSingleton;
import org.springframework.beans.factory.config.BeanDefinition;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.context.properties.EnableConfigurationProperties;
import org.springframework.context.ApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.context.annotation.Lazy;
import org.springframework.context.annotation.Role;
import org.springframework.core.Ordered;
import org.springframework.core.env.Environment;
import org.springframework.transaction.jta.JtaTransactionManager;
import org.springframework.util.Assert;
import org.springframework.util.StringUtils;

/**
 * Provides {@link XalogNodes}, {@link RetryTransaction} and, unless the application has one, a JTA manager. Spring Boot
 * 3 and 4 have different packages for the configurations that must follow it.
 */
@AutoConfiguration(beforeName = {
    TransactionConfiguration.BOOT_3_CLASS_NAME,
    TransactionConfiguration.BOOT_4_CLASS_NAME,
    "org.springframework.boot.autoconfigure.orm.jpa.HibernateJpaAutoConfiguration",
    "org.springframework.boot.hibernate.autoconfigure.HibernateJpaAutoConfiguration",
    "org.springframework.boot.autoconfigure.jdbc.DataSourceTransactionManagerAutoConfiguration",
    "org.springframework.boot.jdbc.autoconfigure.DataSourceTransactionManagerAutoConfiguration"})
@Import(TransactionConfiguration.class)
@EnableConfigurationProperties(XalogProperties.class)
public class XalogAutoConfiguration {
    /** Outside the transaction interceptor, whatever order the application gives that. */
    private static final int RETRY_ORDER = Ordered.HIGHEST_PRECEDENCE + 100;

    @Bean("xalogManagerSettings")
    ManagerSettings createManagerSettings(ApplicationContext context) {
        return new ManagerSettings(context);
    }

    @Bean("transactionManager")
    @ConditionalOnMissingBean
    JtaTransactionManager createTransactionManager(XalogProperties properties, ManagerSettings settings)
            throws CoreEnvironmentBeanException {
        if (!properties.diskless()) {
            NarayanaSetup.applySettings(properties.narayana());
        }
        JtaTransactionManager manager =
                new JtaTransactionManager(UserTransaction.userTransaction(), TransactionManager.transactionManager());
        settings.applySettings(manager);
        return manager;
    }

    /** Never lazy: recovery has to start even if no request arrives. */
    @Bean("xalogNodes")
    @Lazy(false)
    XalogNodes createNodes(XalogProperties properties, Environment environment, JtaTransactionManager manager,
            TransactionChecks checks) {
        Assert.notEmpty(properties.nodes(), "xalog.nodes is empty; set xalog.nodes.NAME.endpoint and store-id");
        NarayanaSetup.addTrustedResources(properties.trustedResources());
        if (properties.diskless()) {
            NarayanaSetup.applyDisklessSettings(properties);
        }
        String applicationName = StringUtils.hasText(properties.applicationName()) ? properties.applicationName()
                : environment.getProperty("spring.application.name");
        return new XalogNodes(properties.nodes(), applicationName, manager, checks);
    }

    @Bean("xalogTransactionChecks")
    TransactionChecks createTransactionChecks(
            XalogProperties properties, JtaTransactionManager manager, EntityManagerFactoryCheck factoryCheck) {
        Assert.isInstanceOf(TransactionManagerImple.class, manager.getTransactionManager(),
                "the JtaTransactionManager must use Narayana");
        return new TransactionChecks(manager, factoryCheck, properties.nonTransactionalDataSources());
    }

    @Bean("xalogEntityManagerFactoryCheck")
    static EntityManagerFactoryCheck createEntityManagerFactoryCheck(ApplicationContext context) {
        return new EntityManagerFactoryCheck(context);
    }

    /** Runs after xalogNodes is created, because the first transaction opens Narayana's store. */
    @Bean("xalogDataSourceCheck")
    @Lazy(false)
    SmartInitializingSingleton createDataSourceCheck(
            TransactionChecks checks, ManagerSettings settings, ListableBeanFactory beans) {
        return () -> {
            settings.applyCustomizers();
            checks.checkBeans(beans);
        };
    }

    @Bean("xalogRetryAdvisor")
    @Role(BeanDefinition.ROLE_INFRASTRUCTURE)
    static Advisor createRetryAdvisor(
            ObjectProvider<XalogProperties> properties, ObjectProvider<JtaTransactionManager> manager) {
        DefaultPointcutAdvisor advisor = new DefaultPointcutAdvisor(
                new AnnotationMatchingPointcut(null, RetryTransaction.class, true),
                new RetryInterceptor(properties, manager));
        advisor.setOrder(RETRY_ORDER);
        return advisor;
    }
}
