package io.xalog.example;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.apple.foundationdb.tuple.Tuple;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.xalog.client.Fields;
import io.xalog.client.Operations;
import io.xalog.client.Retries;
import io.xalog.spring.XalogNodes;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.springframework.transaction.jta.JtaTransactionManager;
import org.springframework.transaction.support.TransactionTemplate;

/**
 * The control of the benchmark: a hold's rows, entries and conditions on the client's own API. Its values have no
 * field names, and it checks neither a catalog nor a row's layout.
 */
final class HandWrittenHolds {
    private static final byte[] SAILING_PREFIX = "sailing/".getBytes(UTF_8);
    private static final byte[] CUSTOMER_PREFIX = "customer/".getBytes(UTF_8);
    private static final int IS_OPEN_OFFSET = 9;
    private static final int PRICE_OFFSET = 30;
    private static final int FREE_TEU_OFFSET = 47;
    private static final int FREE_KILOGRAMS_OFFSET = 70;
    private static final int CREDIT_LIMIT_OFFSET = 14;
    private static final int USED_CREDIT_OFFSET = 34;
    private static final byte[] EMPTY = {};

    private final XalogNodes nodes;
    private final TransactionTemplate template;

    HandWrittenHolds(XalogNodes nodes, JtaTransactionManager manager) {
        this.nodes = nodes;
        template = new TransactionTemplate(manager);
    }

    void holdSlots(String id, Quote quote, Cargo cargo, Duration duration) {
        ByteArrayDataOutput request = ByteStreams.newDataOutput();
        LongStream.of(quote.sailingId(), quote.customerId(), quote.pricePerTeu(), quote.creditLimit(), cargo.teu(),
                cargo.kilograms(), duration.toMillis()).forEach(request::writeLong);
        request.writeUTF(cargo.containerNumber());
        byte[] digest = Arrays.copyOf(Hashing.sha256().hashBytes(request.toByteArray()).asBytes(), 16);
        Retries.runTransaction(Duration.ofSeconds(10), () -> template.executeWithoutResult(status -> {
            long price = quote.pricePerTeu() * cargo.teu();
            long expiryMillis = System.currentTimeMillis() + duration.toMillis();
            nodes.getSession("inventory").update(Tuple.from(quote.sailingId()).pack(SAILING_PREFIX),
                    Fields.check(IS_OPEN_OFFSET, Longs.toByteArray(1)),
                    Fields.check(PRICE_OFFSET, Longs.toByteArray(quote.pricePerTeu())),
                    Fields.add(FREE_TEU_OFFSET, -cargo.teu(), 0),
                    Fields.add(FREE_KILOGRAMS_OFFSET, -cargo.kilograms(), 0));
            nodes.getSession("billing").update(Tuple.from(quote.customerId()).pack(CUSTOMER_PREFIX),
                    Fields.check(CREDIT_LIMIT_OFFSET, Longs.toByteArray(quote.creditLimit())),
                    Fields.add(USED_CREDIT_OFFSET, price, 0, quote.creditLimit()));

            ByteArrayDataOutput output = ByteStreams.newDataOutput();
            LongStream.of(quote.customerId(), quote.sailingId(), price, expiryMillis).forEach(output::writeLong);
            IntStream.of(0, 0, cargo.teu(), cargo.kilograms()).forEach(output::writeInt);
            output.writeUTF(cargo.containerNumber());
            byte[] shipment = output.toByteArray();
            byte[] key = encodeKey("raw-shipment/" + id);
            byte[] containerKey = encodeKey("raw-shipment.container/" + cargo.containerNumber());
            byte[] requestKey = encodeKey("raw-request/" + id);
            String expirySuffix = (id.hashCode() & 15) + "/" + expiryMillis + "/" + id;
            nodes.getSession("shipments").submitWithVote(
                    Operations.check(key, null), Operations.put(key, shipment),
                    Operations.put(encodeKey("raw-shipment.customer/" + quote.customerId() + "/" + id), EMPTY),
                    Operations.check(containerKey, null), Operations.put(containerKey, key),
                    Operations.put(encodeKey("raw-shipment.expiry/" + expirySuffix), EMPTY),
                    Operations.check(requestKey, null),
                    Operations.put(requestKey, Bytes.concat(digest, Longs.toByteArray(expiryMillis), shipment)),
                    Operations.put(encodeKey("raw-request.expiry/" + expirySuffix), EMPTY));
        }));
    }

    private static byte[] encodeKey(String text) {
        return text.getBytes(UTF_8);
    }
}
