import io.xalog.client.ChangeFeed;
import io.xalog.client.XalogClient;
import io.xalog.v1.RowChange;

/** Reads every change of COMMIT_COUNT commits. Arguments: ENDPOINT POSITION COMMIT_COUNT. */
public class CatchUp {
    public static void main(String[] arguments) {
        long byteCount = 0;
        try (XalogClient client = XalogClient.newBuilder(arguments[0]).build();
                ChangeFeed feed = client.subscribe(arguments[1], new byte[0])) {
            for (long count = Long.parseLong(arguments[2]); count > 0; count--) {
                for (RowChange change : feed.next().getChangesList()) {
                    byteCount += change.getKey().size() + change.getValue().size();
                }
            }
        }
        System.out.println(byteCount);
    }
}
