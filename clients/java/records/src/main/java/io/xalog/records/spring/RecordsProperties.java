package io.xalog.records.spring;

import java.time.Duration;
import java.util.Map;
import org.springframework.boot.context.properties.ConfigurationProperties;
import org.springframework.boot.context.properties.bind.DefaultValue;

/** The properties under "xalog.records". stores is the argument of {@link io.xalog.records.StoreRouter#fromMap}. */
@ConfigurationProperties("xalog.records")
public record RecordsProperties(@DefaultValue Map<String, String> stores, @DefaultValue("1d") Duration requestRetention,
        @DefaultValue("1s") Duration sweepInterval, @DefaultValue("true") boolean expiryEnabled) {
}
