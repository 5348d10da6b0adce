package io.xalog.client;

import io.xalog.client.log.DecisionLog;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import javax.transaction.xa.Xid;

/** Like Narayana in a transaction with only xalog's resources. Each instance has an XID format of its own. */
public final class DeferringManager extends EmptyManager implements AutoCloseable {
    private static final AtomicInteger NEXT_FORMAT_ID = new AtomicInteger(1000);

    private final int formatId;
    private final DecisionLog log;

    private DeferringManager(int formatId, DecisionLog log) {
        super(formatId, log);
        this.formatId = formatId;
        this.log = log;
    }

    public static DeferringManager startManager(Path directory, List<XalogClient> clients) {
        DeferringManager manager = new DeferringManager(
                NEXT_FORMAT_ID.getAndIncrement(), DecisionLog.openLog(directory.resolve("manager.decisions")));
        manager.installAdapter();
        clients.forEach(client -> manager.startRecovery(client, null));
        return manager;
    }

    public XalogXid createXid() {
        return new XalogXid(formatId, UUID.randomUUID().toString().getBytes(), null);
    }

    @Override
    public boolean tryDeferLocks(Xid xid, Runnable sender) {
        return true;
    }

    @Override
    public Object findSiblingGroup(Xid xid) {
        return 0;
    }

    @Override
    public void close() {
        uninstallAdapter();
        log.close();
    }
}
