package io.xalog.spring;

import com.arjuna.ats.internal.jta.transaction.arjunacore.TransactionImple;
import io.xalog.client.jdbc.PostgresBranches;
import io.xalog.client.jdbc.SupportedResources;
import io.xalog.client.narayana.AgroalIntegration;
import io.xalog.spring.SourceVerdicts.Verdict;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.sql.DataSource;
import javax.transaction.xa.XAResource;
import org.springframework.beans.BeansException;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.beans.factory.BeanFactory;
import org.springframework.beans.factory.HierarchicalBeanFactory;
import org.springframework.beans.factory.ListableBeanFactory;
import org.springframework.beans.factory.support.ScopeNotActiveException;
import org.springframework.core.NestedExceptionUtils;
import org.springframework.jdbc.core.namedparam.NamedParameterJdbcTemplate;
import org.springframework.jdbc.core.simple.JdbcClient;
import org.springframework.jdbc.datasource.lookup.AbstractRoutingDataSource;
import org.springframework.jdbc.support.JdbcAccessor;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.jta.JtaTransactionManager;
import org.springframework.transaction.support.TransactionTemplate;
import org.springframework.util.Assert;

/** Refuses a DataSource that would commit its part of a booking by itself. Its type does not tell, so it is tried. */
final class DataSourceCheck {
    static final String SKIP_ADVICE = "list it in xalog.non-transactional-data-sources if no transaction relies on it";
    static final String ADVICE = "use Agroal with AgroalIntegration and an XADataSource, or " + SKIP_ADVICE;

    private final JtaTransactionManager manager;
    private final Set<String> skippedNames;
    private final SourceVerdicts verdicts;
    private final Map<String, AbstractRoutingDataSource> routers = new ConcurrentHashMap<>();

    DataSourceCheck(JtaTransactionManager manager, Set<String> skippedNames, SourceVerdicts verdicts) {
        // The application's manager has a listener that calls this class.
        this.manager = new JtaTransactionManager(manager.getTransactionManager());
        this.skippedNames = skippedNames;
        this.verdicts = verdicts;
    }

    void checkBeans(ListableBeanFactory beans) {
        visitBeans(beans, DataSource.class, this::checkSource);
        if (OptionalLibraries.HAS_SPRING_JDBC) {
            visitTemplates(beans, JdbcAccessor.class, JdbcAccessor::getDataSource);
            visitTemplates(beans, NamedParameterJdbcTemplate.class, DataSourceCheck::findTemplateSource);
            // JdbcClient has no getter.
            visitTemplates(beans, JdbcClient.class, client -> {
                DirectFieldAccessor fields = new DirectFieldAccessor(client);
                return fields.isReadableProperty("namedParamOps")
                        && fields.getPropertyValue("namedParamOps") instanceof NamedParameterJdbcTemplate template
                        ? findTemplateSource(template) : null;
            });
        }
    }

    private static DataSource findTemplateSource(NamedParameterJdbcTemplate template) {
        return template.getJdbcOperations() instanceof JdbcAccessor accessor ? accessor.getDataSource() : null;
    }

    private <T> void visitTemplates(ListableBeanFactory beans, Class<T> type, Function<T, DataSource> sourceGetter) {
        visitBeans(beans, type,
                (name, template) -> checkOwner(name, findIfAvailable(() -> sourceGetter.apply(template.get()))));
    }

    /** Includes those of parent contexts, which the application's beans can use too, even if a child shadows them. */
    static <T> void visitBeans(ListableBeanFactory beans, Class<T> type, BiConsumer<String, Supplier<T>> visitor) {
        Set<String> seenNames = new HashSet<>();
        for (BeanFactory current = beans; current instanceof ListableBeanFactory factory;
                current = factory instanceof HierarchicalBeanFactory child ? child.getParentBeanFactory() : null) {
            for (String beanName : factory.getBeanNamesForType(type)) {
                String name = seenNames.add(beanName) ? beanName : "parent:" + beanName;
                visitor.accept(name, () -> factory.getBean(beanName, type));
            }
        }
    }

    /** Checks the source inside the bean name, unless that is null or known. Returns whether either is skipped. */
    boolean checkOwner(String name, DataSource source) {
        if (source != null && verdicts.findVerdict(source).isEmpty()) {
            checkSource(name, () -> source);
        }
        return skippedNames.contains(name) || source != null && verdicts.isSkipped(source);
    }

    /**
     * A connection of a router shows only the target of the current key, so each target is checked too. That includes
     * a skipped router, because one that needs a key has no connection at startup.
     */
    private void checkSource(String name, Supplier<DataSource> supplier) {
        boolean isSkipped = skippedNames.contains(name);
        DataSource source = isSkipped ? findSkippedSource(supplier) : supplier.get();
        if (source == null) {
            return;
        }
        Verdict verdict = isSkipped ? Verdict.SKIPPED : checkEnlistment(name, source);
        if (OptionalLibraries.HAS_SPRING_JDBC) {
            SourceVerdicts.findRouter(source).ifPresent(router -> {
                router.getResolvedDataSources().forEach((key, target) -> checkSource(name + "/" + key, () -> target));
                if (router.getResolvedDefaultDataSource() != null) {
                    checkSource(name + ":default", router::getResolvedDefaultDataSource);
                }
                routers.put(name, router);
            });
        }
        verdicts.addVerdict(source, verdict);
    }

    /** Returns null if the bean is unavailable at startup, for any reason. */
    private static DataSource findSkippedSource(Supplier<DataSource> supplier) {
        try {
            return findIfAvailable(supplier);
        } catch (BeansException unavailableBean) {
            return null;
        }
    }

    /** Returns null for a bean whose scope is not active. */
    static <T> T findIfAvailable(Supplier<T> supplier) {
        try {
            return supplier.get();
        } catch (ScopeNotActiveException | IllegalStateException unavailableBean) {
            return null;
        }
    }

    /** Must run before each transaction, whose first statement on such a target would commit by itself. */
    void checkNewTargets() {
        routers.forEach((name, router) -> {
            router.getResolvedDataSources().forEach((key, target) -> checkIfNew(() -> name + "/" + key, target));
            checkIfNew(() -> name + ":default", router.getResolvedDefaultDataSource());
        });
    }

    /** An integrated pool needs no connection here, so one tenant's outage delays no other's transactions. */
    private void checkIfNew(Supplier<String> name, DataSource target) {
        if (target != null && verdicts.findVerdict(target).isEmpty() && !SourceVerdicts.isIntegratedPool(target)) {
            checkSource(name.get(), () -> target);
        }
    }

    /** Runs probe in a transaction that rolls back. */
    <T> T callProbe(Supplier<T> probe) {
        TransactionTemplate template = new TransactionTemplate(manager);
        template.setPropagationBehavior(TransactionDefinition.PROPAGATION_REQUIRES_NEW);
        return template.execute(status -> {
            status.setRollbackOnly();
            return probe.get();
        });
    }

    private Verdict checkEnlistment(String beanName, DataSource source) {
        return callProbe(() -> {
            // Some pools enlist a connection only for its first statement.
            try (Connection connection = source.getConnection()) {
                connection.createStatement().close();
                return checkResources(beanName, TransactionImple.getTransaction().getResources().keySet());
            } catch (SQLException exception) {
                throw new IllegalStateException("cannot enlist the DataSource " + beanName + ": "
                        + NestedExceptionUtils.getMostSpecificCause(exception), exception);
            }
        });
    }

    private static Verdict checkResources(String beanName, Set<XAResource> resources) {
        Assert.state(!resources.isEmpty(), () ->
                "the DataSource " + beanName + " would commit outside the JTA transactions; " + ADVICE);
        Assert.state(resources.stream().noneMatch(DataSourceCheck::isLocalResource), () -> "the DataSource "
                + beanName + " cannot prepare, because its pool has no XADataSource; " + ADVICE);
        try {
            resources.forEach(resource -> SupportedResources.checkResource(resource, AgroalIntegration.SUPPORTED_POOL));
        } catch (IllegalStateException refusal) {
            throw new IllegalStateException(
                    "cannot enlist the DataSource " + beanName + ": " + refusal.getMessage() + "; or " + SKIP_ADVICE);
        }
        return resources.stream().allMatch(PostgresBranches::isPostgresBranch) ? Verdict.POSTGRES : Verdict.TRUSTED;
    }

    /** Agroal and DBCP enlist a plain connection through a class with this suffix. No XA call tells it apart. */
    private static boolean isLocalResource(XAResource resource) {
        return resource.getClass().getName().endsWith("LocalXAResource");
    }
}
