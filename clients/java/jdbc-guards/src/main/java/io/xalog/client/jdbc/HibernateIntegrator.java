package io.xalog.client.jdbc;

import org.hibernate.boot.Metadata;
import org.hibernate.boot.spi.BootstrapContext;
import org.hibernate.engine.spi.SessionFactoryImplementor;
import org.hibernate.integrator.spi.Integrator;
import org.hibernate.service.spi.SessionFactoryServiceRegistry;

/** Reports each factory to {@link HibernateFactories}. It is not for applications; Hibernate loads it as a service. */
public final class HibernateIntegrator implements Integrator {
    @Override
    public void integrate(Metadata metadata, BootstrapContext context, SessionFactoryImplementor factory) {
        HibernateFactories.addFactory(factory::isClosed);
    }

    /** Hibernate 5 calls this one instead. */
    @Override
    @SuppressWarnings({"deprecation", "removal"})
    public void integrate(
            Metadata metadata, SessionFactoryImplementor factory, SessionFactoryServiceRegistry services) {
        HibernateFactories.addFactory(factory::isClosed);
    }

    @Override
    public void disintegrate(SessionFactoryImplementor factory, SessionFactoryServiceRegistry services) {
    }
}
