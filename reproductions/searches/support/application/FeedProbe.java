import io.xalog.client.*;
import java.nio.file.Path;
import java.time.Duration;

/** Usage: feed ENDPOINT POSITION PREFIX, or tls CERTIFICATE KEY ENDPOINT,... CA_FILE... */
public class FeedProbe {
    public static void main(String[] arguments) {
        if (arguments[0].equals("feed")) {
            try (XalogClient client = XalogClient.newBuilder(arguments[1]).build();
                    ChangeFeed feed = client.subscribe(arguments[2], arguments[3].getBytes())) {
                System.out.println(feed.next().getChanges(0).getKey().toStringUtf8());
            } catch (XalogException exception) {
                System.out.println(exception.getCode());
            }
        } else {
            for (int index = 4; index < arguments.length; index++) {
                StringBuilder line = new StringBuilder();
                for (String endpoint : arguments[3].split(",")) {
                    try (XalogClient client = XalogClient.newBuilder(endpoint).setRequestTimeout(Duration.ofSeconds(index == 4 ? 10 : 3))
                            .setTls(Path.of(arguments[1]), Path.of(arguments[2]), Path.of(arguments[index])).build()) {
                        client.getStoreId();
                        line.append("trusted ");
                    } catch (IllegalArgumentException exception) {
                        line.append("invalid ");
                    } catch (XalogException exception) {
                        line.append("rejected ");
                    }
                }
                System.out.println(line.toString().trim());
            }
        }
        System.exit(0);
    }
}
