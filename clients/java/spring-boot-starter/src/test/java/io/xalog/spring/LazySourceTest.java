package io.xalog.spring;

import java.util.Map;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Lazy;
import org.springframework.core.env.Environment;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DriverManagerDataSource;
import org.springframework.transaction.jta.JtaTransactionManager;
import org.springframework.transaction.support.TransactionTemplate;

class LazySourceTest extends DatabaseFixture {
    static class PlainSourceBean {
        @Bean("replica")
        DataSource createSource(Environment environment) {
            return new DriverManagerDataSource(environment.getProperty("url"));
        }
    }

    record LazySourceUser(@Lazy DataSource source) {
    }

    @Test
    void transactionMayUseAListedSourceThatIsInjectedLazily() throws Exception {
        Map<String, String> properties = Map.of("xalog.non-transactional-data-sources", "replica");
        try (var other = startContext(properties, PlainSourceBean.class, LazySourceUser.class)) {
            JdbcTemplate template = new JdbcTemplate(other.getBean(LazySourceUser.class).source());
            new TransactionTemplate(other.getBean(JtaTransactionManager.class))
                    .executeWithoutResult(status -> template.update(INSERT_SQL));
            bookSlot(other, () -> template.update(INSERT_SQL));
        }
        assertOutcome(1, "new", "new");
    }
}
