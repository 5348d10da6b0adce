package io.xalog.spring;

import com.arjuna.ats.internal.jta.transaction.arjunacore.TransactionImple;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;
import javax.sql.DataSource;
import javax.transaction.xa.XAResource;
import org.springframework.transaction.jta.JtaTransactionManager;
import org.springframework.transaction.support.TransactionTemplate;
import org.springframework.util.Assert;

/** Refuses a DataSource that would commit its part of a booking by itself. Its type does not tell, so it is tried. */
final class DataSourceCheck {
    private static final String ADVICE = "use an XA pool that enlists in Narayana's transactions, or list the bean in"
            + " xalog.non-transactional-data-sources if no transaction relies on it";

    private DataSourceCheck() {
    }

    static void checkEnlistment(String beanName, DataSource source, JtaTransactionManager manager) {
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
                throw new IllegalStateException(
                        "cannot check that the DataSource " + beanName + " enlists: " + exception, exception);
            }
        });
    }

    /** Agroal and DBCP enlist a plain connection through a class with this suffix. No XA call tells it apart. */
    private static boolean isLocalResource(XAResource resource) {
        return resource.getClass().getName().endsWith("LocalXAResource");
    }
}
