package io.xalog.client.narayana;

import com.arjuna.ats.internal.jta.recovery.arjunacore.XARecoveryModule;
import com.arjuna.ats.jta.recovery.XAResourceRecovery;
import com.arjuna.ats.jta.recovery.XAResourceRecoveryHelper;
import com.google.common.collect.ForwardingSet;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import java.lang.reflect.Field;
import java.sql.SQLException;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;

/** A view of Narayana's recovery helpers, through which a scan gets each {@link RegisteredResource}. */
final class RegisteredHelpers extends ForwardingSet<XAResourceRecoveryHelper> {
    private final Set<XAResourceRecoveryHelper> helpers;

    private RegisteredHelpers(Set<XAResourceRecoveryHelper> helpers) {
        this.helpers = helpers;
    }

    /** Also covers the helpers that are added later. It must not run concurrently; a second call has no effect. */
    static void installView(XARecoveryModule module) {
        RegisteredHelpers.<Set<XAResourceRecoveryHelper>>replaceField(module, "_xaResourceRecoveryHelpers", helpers -> {
            if (helpers instanceof RegisteredHelpers) {
                return helpers;
            }
            RegisteredHelpers.<List<XAResourceRecovery>>replaceField(
                    module, "_xaRecoverers", plugins -> Lists.transform(plugins, Plugin::new));
            return new RegisteredHelpers(helpers);
        });
    }

    /** A VarHandle cannot write a final field. */
    @SuppressWarnings("unchecked")
    private static <T> void replaceField(XARecoveryModule module, String name, UnaryOperator<T> replacement) {
        try {
            Field field = XARecoveryModule.class.getDeclaredField(name);
            field.setAccessible(true);
            field.set(module, replacement.apply((T) field.get(module)));
        } catch (ReflectiveOperationException exception) {
            throw new IllegalStateException("cannot access XARecoveryModule." + name + "; use Narayana 7.3", exception);
        }
    }

    @Override
    protected Set<XAResourceRecoveryHelper> delegate() {
        return helpers;
    }

    @Override
    public Iterator<XAResourceRecoveryHelper> iterator() {
        return Iterators.transform(helpers.iterator(), helper ->
                helper instanceof NarayanaRecoveryHelper || helper instanceof PoolLifecycle ? helper
                        : new Helper(helper));
    }

    /** It equals target, by which Narayana looks up the resources of a helper that is being removed. */
    private record Helper(XAResourceRecoveryHelper target) implements XAResourceRecoveryHelper {
        @Override
        public boolean initialise(String parameter) throws Exception {
            return target.initialise(parameter);
        }

        /** A helper may open a connection here. */
        @Override
        public XAResource[] getXAResources() throws XAException {
            XAResource[] resources = RegisteredResource.callWithTimeout(target, target::getXAResources);
            return resources == null ? null
                    : Stream.of(resources).map(RegisteredResource::wrapResource).toArray(XAResource[]::new);
        }

        @Override
        public boolean equals(Object other) {
            return target.equals(other instanceof Helper helper ? helper.target : other);
        }

        @Override
        public int hashCode() {
            return target.hashCode();
        }
    }

    /** One of JTAEnvironmentBean.xaResourceRecoveryClassNames. */
    private record Plugin(XAResourceRecovery target) implements XAResourceRecovery {
        @Override
        public boolean initialise(String parameter) throws SQLException {
            return target.initialise(parameter);
        }

        @Override
        public boolean hasMoreResources() {
            return target.hasMoreResources();
        }

        @Override
        public XAResource getXAResource() throws SQLException {
            try {
                return RegisteredResource.wrapResource(
                        RegisteredResource.callWithTimeout(target, target::getXAResource));
            } catch (XAException failure) {
                throw new SQLException("cannot get a resource for recovery from " + target.getClass(), failure);
            }
        }
    }
}
