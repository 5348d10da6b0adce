package io.xalog.client;

import com.google.protobuf.ByteString;
import io.xalog.client.internal.ClassInitializer;
import io.xalog.client.internal.Store;
import io.xalog.client.internal.branch.Branch;
import io.xalog.client.internal.branch.BranchTable;
import io.xalog.client.internal.commit.OneSyncCommit;
import io.xalog.client.internal.commit.OutcomeResolver;
import io.xalog.client.internal.commit.TransactionIds;
import io.xalog.client.internal.recovery.RegisteredStores;
import io.xalog.client.internal.transport.ChannelFactory;
import io.xalog.client.internal.transport.StoreConnection;
import io.xalog.client.internal.transport.StoreStub;
import io.xalog.client.internal.transport.TlsFiles;
import io.xalog.v1.Operation;
import io.xalog.v1.OperationResult;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import javax.transaction.xa.Xid;

/**
 * A thread-safe client of one xalog store. Create one for each store and share it: all its sessions use one
 * connection, which opens on first use and again after a failure.
 *
 * <p>Its own reads see committed data, outside any transaction. A scan that takes several requests is not one
 * snapshot; use {@link #createSnapshot} for that.
 */
public final class XalogClient extends KeyValueReader implements AutoCloseable {
    private static final int LOCAL_PREFIX_SIZE = 16;

    private final ChannelFactory channelFactory;
    private final StoreConnection connection;
    private final StoreStub stub;
    private final Store store;
    private final byte[] localPrefix = new byte[LOCAL_PREFIX_SIZE];
    private final AtomicLong localSequence = new AtomicLong();

    private XalogClient(Builder builder) {
        ClassInitializer.initializeClasses();
        channelFactory = new ChannelFactory(builder.tlsFiles, InetAddress::getAllByName, builder.applicationName);
        connection = new StoreConnection(builder.endpoint, channelFactory, builder.storeId);
        stub = new StoreStub(connection, builder.requestTimeout, builder.lockTimeout);
        store = new Store(this, connection, stub, builder.branchTimeout, builder.usesDeferredLocking);
        new SecureRandom().nextBytes(localPrefix);
    }

    /** Starts the configuration of a client for the node at HOST:PORT, or for a group's members joined by +. */
    public static Builder newBuilder(String endpoint) {
        return new Builder(endpoint);
    }

    /** Creates a session whose XAResource stands for this store alone; see {@link XalogFleet}. Makes no request. */
    public XalogSession createSession() {
        XalogXaResource resource = new XalogXaResource(store, null);
        return new XalogSession(resource, resource::getCurrentBranch);
    }

    /** Like {@link #getCommitted}, but after the lock timeout it flags its result instead of failing. */
    public LastCommitted<byte[]> getLastCommitted(byte[] key) {
        UnlockedReader reader = new UnlockedReader(this, UnlockedReader.NO_SNAPSHOT);
        return new LastCommitted<>(reader.get(key), reader.isFlagged());
    }

    /** A scan that reads each key as {@link #getLastCommitted} does. */
    public LastCommitted<List<Row>> scanLastCommitted(
            byte[] startKey, byte[] endKey, int limit, ScanOption... options) {
        UnlockedReader reader = new UnlockedReader(this, UnlockedReader.NO_SNAPSHOT);
        return new LastCommitted<>(reader.scan(startKey, endKey, limit, options), reader.isFlagged());
    }

    /** Estimates the selected rows and their bytes from a sample of the index. It reads no value and takes no lock. */
    public RangeEstimate estimateRange(KeyRange keys) {
        return RangeEstimate.fetchEstimate(this, keys);
    }

    /** Deletes the selected rows in many small transactions, and skips locked keys; see {@link RangeDelete}. */
    public RangeDelete deleteRange(KeyRange keys) {
        RangeDelete delete = new RangeDelete(this, keys);
        delete.run();
        return delete;
    }

    /** Creates a snapshot of this store alone; see {@link FleetSnapshot}. */
    public XalogSnapshot createSnapshot() {
        return FleetSnapshot.create(List.of(this)).getSnapshot(this);
    }

    /** Opens the change feed of all keys, at the present. */
    public ChangeFeed subscribe() {
        return subscribe(null, new byte[0]);
    }

    /** Opens the change feed of the keys under keyPrefix, after position, or at the present if that is null. */
    public ChangeFeed subscribe(String position, byte[] keyPrefix) {
        return new ChangeFeed(store, connection, channelFactory, position, keyPrefix);
    }

    /** Begins a transaction on this node alone. Makes no request. */
    public LocalTransaction beginTransaction() {
        ByteBuffer id = ByteBuffer.allocate(LOCAL_PREFIX_SIZE + Long.BYTES);
        id.put(localPrefix).putLong(localSequence.incrementAndGet());
        XalogXid xid = new XalogXid(TransactionIds.LOCAL_FORMAT_ID, id.array(), TransactionIds.createNonce());
        return new LocalTransaction(new Branch(store, xid, store.getBranchTimeout(), true));
    }

    /**
     * Settles a one-phase commit that got no response, and returns whether it took effect. If it did not, it
     * never will: this rolls the branch back, so never call it for a prepared branch.
     *
     * @throws OutcomeUnknownException if the node stays unreachable for the request timeout, or if it has no record
     *     of the XID and the commit is older than its outcome retention or was sent by another JVM
     */
    public boolean resolveOutcome(Xid xid) {
        XalogXid copy = XalogXid.copyOf(xid);
        // This store alone cannot decide a fleet's transaction.
        return copy.getFormatId() == TransactionIds.FORMAT_ID || OneSyncCommit.findUnknownCommit(copy) != null
                ? OneSyncCommit.resolveOutcome(copy) : OutcomeResolver.resolveOutcome(stub, copy);
    }

    /** Asks the node for its store ID, as 32 hexadecimal digits. */
    public String getStoreId() {
        return store.getStoreId();
    }

    /** Fails the requests in progress. Prepared branches stay in doubt, and active ones are rolled back. */
    @Override
    public void close() {
        RegisteredStores.removeStore(store);
        connection.close();
        channelFactory.close();
        BranchTable.removeBranches(store);
    }

    @Override
    public String toString() {
        return store.toString();
    }

    @Override
    List<OperationResult> executeOperations(Supplier<List<Operation>> operations) {
        return stub.read(operations.get());
    }

    void setAddresses(List<String> addresses) {
        connection.getOpener().getMembers().setConfiguredAddresses(addresses);
    }

    Store getStore() {
        return store;
    }

    /** The configuration of a client. Its methods throw IllegalArgumentException for invalid values. */
    public static final class Builder {
        private final String endpoint;
        private ByteString storeId = ByteString.EMPTY;
        private TlsFiles tlsFiles;
        private String applicationName;
        private Duration requestTimeout = Duration.ofSeconds(10);
        private Duration lockTimeout;
        private Duration branchTimeout = Duration.ofSeconds(60);
        private boolean usesDeferredLocking;

        private Builder(String endpoint) {
            this.endpoint = endpoint.strip();
        }

        /**
         * Refuses any store but the one whose ID {@code xalog init} printed. Without it the client accepts the
         * first store that it reaches, and only that one from then on.
         */
        public Builder setStoreId(String hexadecimalId) {
            if (!hexadecimalId.strip().matches("\\p{XDigit}{32}")) {
                throw new IllegalArgumentException("storeId \"" + hexadecimalId + "\" is not 32 hexadecimal digits");
            }
            storeId = ByteString.copyFrom(HexFormat.of().parseHex(hexadecimalId.strip()));
            return this;
        }

        /**
         * Operators and lock errors name this JVM as PID@HOST/APPLICATION, truncated to 120 bytes. The default, which
         * null selects, is the main class or the JAR file.
         */
        public Builder setApplicationName(String name) {
            applicationName = name;
            return this;
        }

        /** Enables mutual TLS. All three files are PEM; caFile has the authorities of the node's certificate. */
        public Builder setTls(Path certificateFile, Path keyFile, Path caFile) {
            tlsFiles = new TlsFiles(certificateFile, keyFile, caFile);
            return this;
        }

        /** The longest wait for a response, beyond the lock timeout, and for the delivery of a decision. */
        public Builder setRequestTimeout(Duration timeout) {
            requestTimeout = checkTimeout("requestTimeout", timeout, 1);
            return this;
        }

        /**
         * The longest wait for locks in one request. Zero refuses a conflicting request at once. By default the node
         * waits for 1 s, and refuses at once behind a long queue.
         */
        public Builder setLockTimeout(Duration timeout) {
            lockTimeout = checkTimeout("lockTimeout", timeout, 0);
            return this;
        }

        /** How long a branch may stay unprepared, unless the transaction manager sets a timeout. */
        public Builder setBranchTimeout(Duration timeout) {
            branchTimeout = checkTimeout("branchTimeout", timeout, 1);
            return this;
        }

        /**
         * Buffers put, delete, increment and submit until the next read or the prepare, which saves a round
         * trip for each and shortens the time for which their locks are held.
         *
         * <p>It applies only under Narayana with a registered client, while the transaction's resources are all
         * xalog sessions of this JVM. Any other resource could release its read locks at its vote, before these
         * operations have their locks. Off by default, because their failures then surface at the commit. See
         * journal/java-deferred-locking.md.
         */
        public Builder setDeferredLocking(boolean isEnabled) {
            usesDeferredLocking = isEnabled;
            return this;
        }

        public XalogClient build() {
            return new XalogClient(this);
        }

        static Duration checkTimeout(String name, Duration timeout, int minimumMillis) {
            if (timeout.compareTo(Duration.ofMillis(minimumMillis)) < 0
                    || timeout.compareTo(Duration.ofMillis(Integer.MAX_VALUE)) > 0) {
                throw new IllegalArgumentException(
                        name + " is " + timeout + "; expected " + minimumMillis + " to " + Integer.MAX_VALUE + " ms");
            }
            return timeout;
        }
    }
}
