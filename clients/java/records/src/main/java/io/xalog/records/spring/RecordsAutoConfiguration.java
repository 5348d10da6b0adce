package io.xalog.records.spring;

import com.google.common.collect.Maps;
import io.xalog.records.Records;
import io.xalog.records.Schema;
import io.xalog.records.StoreRouter;
import io.xalog.spring.XalogAutoConfiguration;
import io.xalog.spring.XalogNodes;
import io.xalog.spring.XalogProperties;
import java.util.Map;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnBean;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.context.properties.EnableConfigurationProperties;
import org.springframework.context.SmartLifecycle;
import org.springframework.context.annotation.Bean;
import org.springframework.transaction.jta.JtaTransactionManager;

/** Provides {@link Records} to an application that has xalog's starter and a {@link Schema} bean. */
@AutoConfiguration(after = XalogAutoConfiguration.class)
@ConditionalOnClass(XalogNodes.class)
@ConditionalOnBean(Schema.class)
@EnableConfigurationProperties(RecordsProperties.class)
public class RecordsAutoConfiguration {
    @Bean("xalogStoreRouter")
    @ConditionalOnMissingBean
    StoreRouter createRouter(Schema schema, RecordsProperties properties, XalogNodes nodes) {
        try {
            Map<String, String> storeNames = Maps.transformValues(properties.stores(), String::strip);
            storeNames.values().forEach(nodes::getClient);
            return StoreRouter.fromMap(schema, storeNames);
        } catch (IllegalArgumentException exception) {
            throw new IllegalArgumentException("xalog.records.stores: " + exception.getMessage());
        }
    }

    @Bean("xalogRecords")
    @ConditionalOnMissingBean
    Records createRecords(Schema schema, StoreRouter router, XalogNodes nodes, JtaTransactionManager manager,
            XalogProperties xalogProperties, RecordsProperties properties) {
        return new Records(schema, router, new SpringTransactionSource(nodes, manager), new Records.Settings(
                xalogProperties.retryTimeout(), properties.requestRetention(), properties.sweepInterval()));
    }

    /** Callbacks may use any bean, so they run only between the context's start and its stop. */
    @Bean("xalogExpiry")
    SmartLifecycle createExpiry(Records records, RecordsProperties properties) {
        return new SmartLifecycle() {
            private volatile boolean isRunning;

            @Override
            public void start() {
                if (properties.expiryEnabled()) {
                    records.startExpiry();
                }
                isRunning = true;
            }

            @Override
            public void stop() {
                records.close();
                isRunning = false;
            }

            @Override
            public boolean isRunning() {
                return isRunning;
            }
        };
    }
}
