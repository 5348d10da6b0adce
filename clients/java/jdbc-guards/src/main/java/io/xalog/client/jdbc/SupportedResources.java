package io.xalog.client.jdbc;

import io.xalog.client.internal.xa.ManagerAdapter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import javax.transaction.xa.XAResource;

/** For the managers' adapters: beside xalog, accepts only the resources that are known to keep a transaction atomic. */
public final class SupportedResources {
    /** The system property with the comma-separated names of the classes that the application vouches for. */
    public static final String TRUSTED_PROPERTY = "xalog.trustedResources";

    private SupportedResources() {
    }

    /** Applies {@link #checkResource} to all resources of one transaction, if one of them is xalog's. */
    public static void checkTransaction(Collection<XAResource> resources, String supportedPool) {
        if (hasXalogResource(resources)) {
            resources.forEach(resource -> checkResource(resource, supportedPool));
        }
    }

    /** Whether one of resources is or wraps xalog's. */
    public static boolean hasXalogResource(Collection<XAResource> resources) {
        return resources.stream().anyMatch(resource -> ManagerAdapter.isXalogResource(resource)
                || ResourceWrappers.listLayers(resource).stream().anyMatch(ManagerAdapter::isXalogResource));
    }

    /** Throws IllegalStateException, which names the class and the remedy. supportedPool is the manager's. */
    public static void checkResource(XAResource resource, String supportedPool) {
        if (resource == null || ManagerAdapter.isXalogResource(resource)) {
            return;
        }
        PostgresTransactions.checkDriverVersion(resource);
        PostgresBranches.checkNotReadOnly(resource);
        PostgresTransactions.checkNotIdle(resource);
        // A pool that enlists the driver's own resource shows only as a listener of its connection.
        Object unknown = Stream.concat(Stream.ofNullable(findUnknownLayer(resource, List.of())),
                PostgresBranches.listListeners(resource).filter(pool -> !isTrusted(pool))).findFirst().orElse(null);
        if (unknown != null) {
            throw buildRefusal(unknown.getClass().getName(), unknown, "PostgreSQL with " + supportedPool);
        }
    }

    /** For a transaction in which the client can neither identify a pool nor close a connection at the timeout. */
    public static void checkImportedTransaction(Collection<XAResource> resources) {
        if (!hasXalogResource(resources)) {
            return;
        }
        for (XAResource resource : resources) {
            if (PostgresBranches.isPostgresBranch(resource) && !isTrusted(resource)) {
                throw buildRefusal("JDBC in an imported transaction", resource, "a transaction that this JVM begins");
            }
        }
    }

    /** A wrapper is known if all the resources in its fields are. Returns null if layer is known. */
    private static XAResource findUnknownLayer(XAResource layer, List<XAResource> outerLayers) {
        if (ManagerAdapter.isXalogResource(layer) || PostgresBranches.isDriverResource(layer) || isTrusted(layer)) {
            return null;
        }
        List<XAResource> path = new ArrayList<>(outerLayers);
        path.add(layer);
        List<XAResource> delegates = ResourceWrappers.listDelegates(layer).stream()
                .filter(delegate -> path.stream().noneMatch(other -> other == delegate))
                .toList();
        return delegates.isEmpty() ? layer : delegates.stream()
                .map(delegate -> findUnknownLayer(delegate, path))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** A listed class also covers its subclasses. */
    private static boolean isTrusted(Object component) {
        List<String> names = Stream.of(System.getProperty(TRUSTED_PROPERTY, "").split(",")).map(String::strip).toList();
        return Stream.<Class<?>>iterate(component.getClass(), type -> type != Object.class, Class::getSuperclass)
                .anyMatch(type -> names.contains(type.getName()));
    }

    private static IllegalStateException buildRefusal(String product, Object component, String replacement) {
        return UnsupportedResources.buildRefusal(product, "it is not known to keep a transaction atomic",
                replacement + ", or vouch for it by adding " + component.getClass().getName() + " to the system"
                        + " property " + TRUSTED_PROPERTY + " (in Spring Boot, xalog.trusted-resources)");
    }
}
