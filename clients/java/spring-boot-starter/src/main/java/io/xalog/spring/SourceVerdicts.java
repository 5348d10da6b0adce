package io.xalog.spring;

import io.xalog.client.narayana.AgroalIntegration;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.springframework.beans.BeansException;
import org.springframework.jdbc.datasource.DelegatingDataSource;
import org.springframework.jdbc.datasource.lookup.AbstractRoutingDataSource;

/** What {@link DataSourceCheck} has found out about each DataSource object. */
final class SourceVerdicts {
    enum Verdict {
        /** It enlists PostgreSQL branches, whose connections the client can recognize. */
        POSTGRES,
        /** It enlists a resource that the application vouches for. */
        TRUSTED,
        /** It is in xalog.non-transactional-data-sources. */
        SKIPPED,
    }

    /** Compares by identity, because a scoped proxy fails every call outside its scope. */
    private record SourceKey(DataSource source) {
        @Override
        public boolean equals(Object other) {
            return other instanceof SourceKey key && key.source == source;
        }

        @Override
        public int hashCode() {
            return System.identityHashCode(source);
        }
    }

    private final Map<SourceKey, Verdict> verdicts = new ConcurrentHashMap<>();

    /** It also applies to the sources that source delegates to, unless they have their own. */
    void addVerdict(DataSource source, Verdict verdict) {
        verdicts.put(new SourceKey(source), verdict);
        listLayers(source).forEach(layer -> verdicts.putIfAbsent(new SourceKey(layer), verdict));
    }

    /** The verdict on source, or else on the first source that it delegates to and that has one. */
    Optional<Verdict> findVerdict(DataSource source) {
        return listLayers(source).stream().map(layer -> verdicts.get(new SourceKey(layer)))
                .filter(Objects::nonNull).findFirst();
    }

    /** Whether source may return a connection that is acceptable although it is in no PostgreSQL branch. */
    boolean allowsOtherConnections(DataSource source) {
        Optional<AbstractRoutingDataSource> router = findRouter(source);
        if (router.isPresent()) {
            return isSkipped(source) || listTargets(router.get()).anyMatch(this::allowsOtherConnections);
        }
        // A router's later target has no verdict if it is an integrated pool, whose enlistments the client checks.
        return findVerdict(source).map(verdict -> verdict != Verdict.POSTGRES)
                .orElseGet(() -> isIntegratedPool(source));
    }

    /** A router may be listed only because it has no connection at startup, so its targets decide. */
    boolean isSkipped(DataSource source) {
        Optional<AbstractRoutingDataSource> router =
                OptionalLibraries.HAS_SPRING_JDBC ? findRouter(source) : Optional.empty();
        return findVerdict(source).orElse(null) == Verdict.SKIPPED
                && (router.isEmpty() || listTargets(router.get()).allMatch(this::isSkipped));
    }

    private static Stream<DataSource> listTargets(AbstractRoutingDataSource router) {
        return Stream.concat(router.getResolvedDataSources().values().stream(),
                Stream.ofNullable(router.getResolvedDefaultDataSource()));
    }

    /** Whether source enlists each connection through the client, which checks it then. */
    static boolean isIntegratedPool(DataSource source) {
        return OptionalLibraries.HAS_AGROAL
                && listLayers(source).stream().anyMatch(AgroalIntegration::isIntegratedPool);
    }

    /** Requires spring-jdbc. */
    static Optional<AbstractRoutingDataSource> findRouter(DataSource source) {
        try {
            return source.isWrapperFor(AbstractRoutingDataSource.class)
                    ? Optional.of(source.unwrap(AbstractRoutingDataSource.class)) : Optional.empty();
        } catch (SQLException | UnsupportedOperationException | BeansException | IllegalStateException exception) {
            // Spring's routers and proxies implement both methods. A skipped bean may be unavailable at startup.
            return Optional.empty();
        }
    }

    private static List<DataSource> listLayers(DataSource source) {
        List<DataSource> layers = new ArrayList<>();
        for (DataSource layer = source; layer != null; layer = findTarget(layer)) {
            layers.add(layer);
        }
        return layers;
    }

    private static DataSource findTarget(DataSource source) {
        try {
            return OptionalLibraries.HAS_SPRING_JDBC && source instanceof DelegatingDataSource proxy
                    ? proxy.getTargetDataSource() : null;
        } catch (BeansException | IllegalStateException unavailableBean) {
            return null;
        }
    }
}
