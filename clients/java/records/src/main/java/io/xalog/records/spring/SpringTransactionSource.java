package io.xalog.records.spring;

import io.xalog.client.XalogClient;
import io.xalog.client.XalogSession;
import io.xalog.records.TransactionSource;
import io.xalog.spring.XalogNodes;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.springframework.transaction.jta.JtaTransactionManager;
import org.springframework.transaction.support.TransactionTemplate;

/** Begins transactions through Spring, so that its JDBC and JPA support, and the starter's checks, apply. */
record SpringTransactionSource(XalogNodes nodes, TransactionSource jtaSource, TransactionTemplate template)
        implements TransactionSource {
    SpringTransactionSource(XalogNodes nodes, JtaTransactionManager manager) {
        this(nodes, TransactionSource.fromFleet(nodes.getFleet(), manager.getTransactionManager()),
                new TransactionTemplate(manager));
    }

    @Override
    public XalogClient getClient(String storeName) {
        return nodes.getClient(storeName);
    }

    /** Spring's own flag is unset if JTA began the transaction. */
    @Override
    public boolean hasTransaction() {
        return jtaSource.hasTransaction();
    }

    @Override
    public <R> R callTransaction(Function<Function<String, XalogSession>, R> work) {
        Map<String, XalogSession> sessions = new HashMap<>();
        return template.execute(
                status -> work.apply(storeName -> sessions.computeIfAbsent(storeName, nodes::getSession)));
    }
}
