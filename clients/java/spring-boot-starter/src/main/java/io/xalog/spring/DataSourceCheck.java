package io.xalog.spring;

import com.arjuna.ats.internal.jta.transaction.arjunacore.TransactionImple;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import javax.sql.DataSource;
import javax.transaction.xa.XAResource;
import org.springframework.beans.BeansException;
import org.springframework.beans.factory.BeanFactory;
import org.springframework.beans.factory.HierarchicalBeanFactory;
import org.springframework.beans.factory.ListableBeanFactory;
import org.springframework.core.NestedExceptionUtils;
import org.springframework.jdbc.datasource.lookup.AbstractRoutingDataSource;
import org.springframework.transaction.jta.JtaTransactionManager;
import org.springframework.transaction.support.TransactionTemplate;
import org.springframework.util.Assert;
import org.springframework.util.ClassUtils;

/** Refuses a DataSource that would commit its part of a booking by itself. Its type does not tell, so it is tried. */
final class DataSourceCheck {
    private static final String ADVICE = "use Agroal with AgroalIntegration and an XADataSource, or list it in"
            + " xalog.non-transactional-data-sources if no transaction relies on it";
    private static final boolean HAS_SPRING_JDBC = ClassUtils.isPresent(
            "org.springframework.jdbc.datasource.lookup.AbstractRoutingDataSource",
            DataSourceCheck.class.getClassLoader());

    private final JtaTransactionManager manager;
    private final Set<String> skippedNames;

    DataSourceCheck(JtaTransactionManager manager, Set<String> skippedNames) {
        this.manager = manager;
        this.skippedNames = skippedNames;
    }

    /** Includes those of parent contexts, which the application's beans can use too, even if a child shadows them. */
    void checkBeans(ListableBeanFactory beans) {
        Set<String> seenNames = new HashSet<>();
        for (BeanFactory current = beans; current instanceof ListableBeanFactory factory;
                current = factory instanceof HierarchicalBeanFactory child ? child.getParentBeanFactory() : null) {
            for (String beanName : factory.getBeanNamesForType(DataSource.class)) {
                String name = seenNames.add(beanName) ? beanName : "parent:" + beanName;
                checkSource(name, () -> factory.getBean(beanName, DataSource.class));
            }
        }
    }

    /**
     * A connection of a router shows only the target of the current key, so each target is checked too. That includes
     * a skipped router, because one that needs a key has no connection at startup.
     */
    private void checkSource(String name, Supplier<DataSource> source) {
        if (!skippedNames.contains(name)) {
            checkEnlistment(name, source.get());
        }
        if (HAS_SPRING_JDBC) {
            findRouter(source).ifPresent(router -> {
                router.getResolvedDataSources().forEach((key, target) -> checkSource(name + "/" + key, () -> target));
                if (router.getResolvedDefaultDataSource() != null) {
                    checkSource(name + ":default", router::getResolvedDefaultDataSource);
                }
            });
        }
    }

    private static Optional<AbstractRoutingDataSource> findRouter(Supplier<DataSource> supplier) {
        try {
            DataSource source = supplier.get();
            return source.isWrapperFor(AbstractRoutingDataSource.class)
                    ? Optional.of(source.unwrap(AbstractRoutingDataSource.class)) : Optional.empty();
        } catch (SQLException | UnsupportedOperationException | BeansException | IllegalStateException exception) {
            // Spring's routers and proxies implement both methods. A skipped bean may be unavailable at startup.
            return Optional.empty();
        }
    }

    private void checkEnlistment(String beanName, DataSource source) {
        new TransactionTemplate(manager).executeWithoutResult(status -> {
            status.setRollbackOnly();
            // Some pools enlist a connection only for its first statement.
            try (Connection connection = source.getConnection()) {
                connection.createStatement().close();
                Set<XAResource> resources = TransactionImple.getTransaction().getResources().keySet();
                Assert.state(!resources.isEmpty(), () ->
                        "the DataSource " + beanName + " would commit outside the JTA transactions; " + ADVICE);
                Assert.state(resources.stream().noneMatch(DataSourceCheck::isLocalResource), () -> "the DataSource "
                        + beanName + " cannot prepare, because its pool has no XADataSource; " + ADVICE);
            } catch (SQLException exception) {
                throw new IllegalStateException("cannot enlist the DataSource " + beanName + ": "
                        + NestedExceptionUtils.getMostSpecificCause(exception), exception);
            }
        });
    }

    /** Agroal and DBCP enlist a plain connection through a class with this suffix. No XA call tells it apart. */
    private static boolean isLocalResource(XAResource resource) {
        return resource.getClass().getName().endsWith("LocalXAResource");
    }
}
