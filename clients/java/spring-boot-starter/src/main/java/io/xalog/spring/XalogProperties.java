package io.xalog.spring;

import io.xalog.client.XalogClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.springframework.boot.context.properties.ConfigurationProperties;
import org.springframework.boot.context.properties.bind.DefaultValue;
import org.springframework.util.Assert;

/** The properties under "xalog". Paths are strings, because Spring would resolve a Path as a resource. */
@ConfigurationProperties("xalog")
public record XalogProperties(@DefaultValue Map<String, Node> nodes, @DefaultValue Narayana narayana,
        @DefaultValue("10s") Duration retryTimeout, @DefaultValue Set<String> nonTransactionalDataSources,
        boolean diskless, boolean allowUnreplicatedStores, String applicationName) {

    /** Unused if the application has its own JtaTransactionManager. */
    public record Narayana(String nodeIdentifier, String logDirectory) {
    }

    /** PEM files for mutual TLS. */
    public record Tls(String certificate, String key, String ca) {
    }

    /** The settings of {@link XalogClient.Builder}. Null selects its default. */
    public record Node(String endpoint, String storeId, Tls tls, Duration requestTimeout, Duration lockTimeout) {
        XalogClient.Builder createBuilder() {
            Assert.hasText(endpoint, "endpoint is missing");
            Assert.hasText(storeId, "store-id is missing; without it, recovery would accept a node with an empty disk");
            XalogClient.Builder builder = XalogClient.newBuilder(endpoint).setStoreId(storeId);
            Optional.ofNullable(requestTimeout).ifPresent(builder::setRequestTimeout);
            Optional.ofNullable(lockTimeout).ifPresent(builder::setLockTimeout);
            if (tls != null) {
                Assert.noNullElements(new Object[] {tls.certificate(), tls.key(), tls.ca()},
                        "tls needs certificate, key and ca");
                builder.setTls(Path.of(tls.certificate()), Path.of(tls.key()), Path.of(tls.ca()));
            }
            return builder;
        }
    }
}
