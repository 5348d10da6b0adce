import io.xalog.client.FleetSession;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogFleet;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;

/** Arguments: the endpoint, and whether a job connects before its booking. Each input line is a number of jobs. */
public class ShortJobs {
    record JobXid(int getFormatId, byte[] getGlobalTransactionId, byte[] getBranchQualifier) implements Xid {}

    static void runJob(String endpoint, boolean connectsFirst) throws Exception {
        try (XalogClient client = XalogClient.newBuilder(endpoint)
                        .setTls(Path.of("booking.pem"), Path.of("booking.key"), Path.of("ca.pem")).build();
                XalogFleet fleet = new XalogFleet(List.of(client))) {
            if (connectsFirst) {
                client.getStoreId();
            }
            FleetSession session = fleet.createSession();
            Xid xid = new JobXid(1, Common.encodeText(UUID.randomUUID().toString()), new byte[1]);
            session.getXAResource().start(xid, XAResource.TMNOFLAGS);
            session.getSession(client).put(Common.encodeText("order/" + UUID.randomUUID()), new byte[1]);
            session.getXAResource().end(xid, XAResource.TMSUCCESS);
            session.getXAResource().commit(xid, true);
        }
    }

    public static void main(String[] arguments) throws Exception {
        while (true) {
            AtomicInteger commitCount = new AtomicInteger();
            AtomicReference<String> lastFailure = new AtomicReference<>("");
            IntStream.range(0, Integer.parseInt(Common.receiveLine())).parallel().forEach(index -> {
                try {
                    runJob(arguments[0], Boolean.parseBoolean(arguments[1]));
                    commitCount.incrementAndGet();
                } catch (Exception failure) {
                    lastFailure.set(Common.describeFailure(failure));
                }
            });
            Common.sendMessage("committed " + commitCount + " " + lastFailure);
        }
    }
}
