package io.xalog.client.managers;

import javax.sql.XADataSource;
import org.apache.derby.jdbc.EmbeddedXADataSource;
import org.h2.jdbcx.JdbcDataSource;

/** In-memory databases whose drivers the client refuses. */
final class EmbeddedSources {
    private EmbeddedSources() {
    }

    static XADataSource createEmbeddedSource(String step) {
        if (step.endsWith("h2")) {
            JdbcDataSource h2Source = new JdbcDataSource();
            h2Source.setURL("jdbc:h2:mem:refused");
            return h2Source;
        }
        EmbeddedXADataSource derbySource = new EmbeddedXADataSource();
        derbySource.setDatabaseName("memory:refused");
        derbySource.setCreateDatabase("create");
        return derbySource;
    }
}
