package io.xalog.spring;

import io.xalog.spring.EntityActivity.Row;
import io.xalog.spring.EntityState.PersistenceContext;
import org.hibernate.engine.spi.EntityKey;

/** Finds a session's instance of a row without loading it. Requires Hibernate. */
final class HibernateRows {
    private HibernateRows() {
    }

    /** Returns null unless context, which may be null, manages an instance of row. */
    static Object findEntity(PersistenceContext context, Row row) {
        return context instanceof HibernateEntities entities && row.key() instanceof EntityKey key
                && key.getPersister().getFactory() == entities.session().getFactory()
                ? entities.session().getPersistenceContextInternal().getEntity(key) : null;
    }
}
