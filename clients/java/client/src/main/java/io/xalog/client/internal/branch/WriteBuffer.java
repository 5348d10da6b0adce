package io.xalog.client.internal.branch;

import com.google.protobuf.ByteString;
import io.xalog.v1.FieldOperation;
import io.xalog.v1.Operation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The operations that a branch has accepted but not sent. They go with its next request.
 *
 * <p>A write to a key that the branch has locked exclusively is always safe to hold back. Any other operation
 * would acquire its lock during the prepare phase, when another branch of the transaction may already have
 * voted read-only and released its own; see journal/java-deferred-locking.md.
 */
final class WriteBuffer {
    private static final int MAX_OPERATION_COUNT = 1000;
    private static final int MAX_BYTE_COUNT = 1 << 20;

    /** The operations that may acquire their locks during the prepare phase. */
    enum Deferral { NONE, UNCONDITIONAL_WRITES, ALL }

    private volatile Deferral deferral;
    private final List<Operation> operations = new ArrayList<>();
    private final Set<ByteString> exclusiveKeys = new HashSet<>();
    private long byteCount;
    /** Read by the threads that prepare other branches of the transaction. */
    private volatile boolean hasDeferredLocks;
    private volatile boolean hasWrites;

    WriteBuffer(Deferral deferral) {
        this.deferral = deferral;
    }

    /** Returns false, and keeps none of the operations, if they have to be sent now. defersAll overrides deferral. */
    boolean tryAppend(List<Operation> newOperations, boolean defersAll) {
        long newByteCount = byteCount;
        boolean needsLocks = false;
        for (Operation operation : newOperations) {
            newByteCount += operation.getSerializedSize();
            boolean isBlindWrite = operation.hasPut() || operation.hasDelete();
            needsLocks = needsLocks || !isBlindWrite || !exclusiveKeys.contains(getExclusiveKey(operation));
        }
        boolean isFull = newByteCount > MAX_BYTE_COUNT
                || operations.size() + newOperations.size() > MAX_OPERATION_COUNT;
        if (isFull || needsLocks && !defersAll && !canDeferLocks(newOperations)) {
            return false;
        }
        operations.addAll(newOperations);
        byteCount = newByteCount;
        hasDeferredLocks |= needsLocks;
        recordWrites(newOperations);
        return true;
    }

    private boolean canDeferLocks(List<Operation> newOperations) {
        if (deferral != Deferral.UNCONDITIONAL_WRITES) {
            return deferral == Deferral.ALL;
        }
        for (Operation operation : newOperations) {
            if (!isDeferredByDefault(operation)) {
                return false;
            }
        }
        return true;
    }

    /** Programs may rely on the immediate failure of the other conditions. That of an update is never promised. */
    private static boolean isDeferredByDefault(Operation operation) {
        return switch (operation.getKindCase()) {
            case PUT, DELETE, UPDATE -> true;
            case ADD -> !operation.getAdd().hasMinimum();
            case INCREMENT -> !operation.getIncrement().hasMinimum() && !operation.getIncrement().hasMaximum();
            case GET, SCAN, CHECK, DELETE_RANGE, ESTIMATE_RANGE, KIND_NOT_SET -> false;
        };
    }

    boolean defersUnconditionalWrites() {
        return deferral == Deferral.UNCONDITIONAL_WRITES;
    }

    void disableDeferral() {
        deferral = Deferral.NONE;
    }

    List<Operation> getOperations() {
        return operations;
    }

    boolean hasDeferredLocks() {
        return hasDeferredLocks;
    }

    /** Whether the branch has a buffered or an acknowledged write. */
    boolean hasWrites() {
        return hasWrites;
    }

    private void recordWrites(List<Operation> newOperations) {
        for (int index = 0; index < newOperations.size() && !hasWrites; index++) {
            hasWrites = isWrite(newOperations.get(index));
        }
    }

    private static boolean isWrite(Operation operation) {
        return switch (operation.getKindCase()) {
            case PUT, DELETE, DELETE_RANGE, ADD, INCREMENT -> true;
            case UPDATE -> operation.getUpdate().getFieldsList().stream().anyMatch(FieldOperation::hasAdd);
            case GET, SCAN, CHECK, ESTIMATE_RANGE, KIND_NOT_SET -> false;
        };
    }

    /** Empties the buffer after the node has acknowledged it, together with additionalOperations. */
    void acknowledge(List<Operation> additionalOperations) {
        for (Operation operation : additionalOperations) {
            ByteString key = getExclusiveKey(operation);
            // The set only saves round trips, so a large branch may stop adding to it.
            if (key != null && exclusiveKeys.size() < MAX_OPERATION_COUNT) {
                exclusiveKeys.add(key);
            }
        }
        recordWrites(additionalOperations);
        operations.clear();
        byteCount = 0;
        hasDeferredLocks = false;
    }

    private static ByteString getExclusiveKey(Operation operation) {
        return switch (operation.getKindCase()) {
            case GET -> operation.getGet().getForUpdate() ? operation.getGet().getKey() : null;
            case PUT -> operation.getPut().getKey();
            case DELETE -> operation.getDelete().getKey();
            case ADD -> operation.getAdd().getKey();
            case INCREMENT, UPDATE, SCAN, CHECK, DELETE_RANGE, ESTIMATE_RANGE, KIND_NOT_SET -> null;
        };
    }
}
