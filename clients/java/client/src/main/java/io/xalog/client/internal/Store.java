package io.xalog.client.internal;

import com.google.protobuf.ByteString;
import io.xalog.client.XalogClient;
import io.xalog.client.internal.commit.MarkedTransaction;
import io.xalog.client.internal.transport.StoreConnection;
import io.xalog.client.internal.transport.StoreStub;
import java.time.Duration;
import java.util.HexFormat;
import java.util.OptionalLong;

/** The internal side of an {@link XalogClient}: its settings, and the requests to its store. Compared by identity. */
public final class Store {
    private final XalogClient client;
    private final String endpoint;
    private final ByteString pinnedStoreId;
    private final Duration branchTimeout;
    private final boolean usesDeferredLocking;
    private final StoreConnection connection;
    private final StoreStub stub;

    /** connection must not have been used, so that its store ID is the pinned one or empty. */
    public Store(XalogClient client, StoreConnection connection, StoreStub stub, Duration branchTimeout,
            boolean usesDeferredLocking) {
        this.client = client;
        this.connection = connection;
        this.stub = stub;
        this.branchTimeout = branchTimeout;
        this.usesDeferredLocking = usesDeferredLocking;
        endpoint = connection.getEndpoint();
        pinnedStoreId = connection.getKnownStoreId();
    }

    public XalogClient getClient() {
        return client;
    }

    /** Makes a request. */
    public String getStoreId() {
        return formatStoreId(stub.getStoreId());
    }

    @Override
    public String toString() {
        return "XalogClient[" + endpoint + "]";
    }

    public String getEndpoint() {
        return endpoint;
    }

    public StoreStub getStub() {
        return stub;
    }

    public Duration getBranchTimeout() {
        return branchTimeout;
    }

    public boolean usesDeferredLocking() {
        return usesDeferredLocking;
    }

    /** Null if the ID is not pinned and no request has been sent. */
    public String getKnownStoreId() {
        ByteString storeId = connection.getKnownStoreId();
        return storeId.isEmpty() ? null : formatStoreId(storeId);
    }

    /** The store's name in a marked context. Empty if the ID is not pinned and no request has been sent. */
    public OptionalLong findStoreKey() {
        ByteString storeId = connection.getKnownStoreId();
        return storeId.isEmpty() ? OptionalLong.empty() : OptionalLong.of(MarkedTransaction.Voter.getStoreKey(storeId));
    }

    /** Depends on the configuration alone, so the answer never changes during a transaction. */
    public boolean isSameNode(Store other) {
        // Equal IDs are not enough: a restored copy keeps its ID, and a mistyped one is refused only by its node.
        boolean areBothPinned = !pinnedStoreId.isEmpty() && !other.pinnedStoreId.isEmpty();
        return endpoint.equals(other.endpoint) && (!areBothPinned || pinnedStoreId.equals(other.pinnedStoreId));
    }

    public static String formatStoreId(ByteString storeId) {
        return HexFormat.of().formatHex(storeId.toByteArray());
    }
}
