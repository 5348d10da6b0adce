package io.xalog.client;

import com.google.common.collect.Lists;
import com.google.common.graph.Traverser;
import com.google.protobuf.ByteString;
import io.xalog.v1.Error;
import io.xalog.v1.FailedCondition;
import io.xalog.v1.Operation;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.StreamSupport;

/**
 * A bound or a check does not hold, or a value lacks a field: the sailing is sold out, for example. The answer depends
 * on no undecided write, so it is not retryable.
 */
public final class ConditionFailedException extends XalogException {
    private static final long serialVersionUID = 2L;

    private final String storeId;
    private final Operation operation;

    ConditionFailedException(Error error, String storeId, Operation operation) {
        super(error, true, null);
        this.storeId = storeId;
        this.operation = operation;
    }

    /**
     * Searches failure, its causes and its suppressed exceptions. A condition that is sent with the vote fails inside
     * the manager's commit, which throws an exception of its own.
     */
    public static Optional<ConditionFailedException> findCause(Throwable failure) {
        Iterable<Throwable> reasons = Traverser.forGraph(ConditionFailedException::listReasons).breadthFirst(failure);
        return StreamSupport.stream(reasons.spliterator(), false)
                .filter(ConditionFailedException.class::isInstance)
                .map(ConditionFailedException.class::cast)
                .findFirst();
    }

    private static List<Throwable> listReasons(Throwable failure) {
        return failure.getCause() == null ? List.of(failure.getSuppressed())
                : Lists.asList(failure.getCause(), failure.getSuppressed());
    }

    /** The store that refused the operation, as {@link XalogClient#getStoreId} returns it. */
    public String getStoreId() {
        return storeId;
    }

    /** The operation whose condition does not hold. It may be one that an earlier call has buffered. */
    public Operation getOperation() {
        return operation;
    }

    public byte[] getKey() {
        // Nodes of protocol version 1 report only the operation's index.
        ByteString key = switch (operation.getKindCase()) {
            case ADD -> operation.getAdd().getKey();
            case INCREMENT -> operation.getIncrement().getKey();
            case CHECK -> operation.getCheck().getKey();
            default -> getError().getFailedCondition().getKey();
        };
        return key.toByteArray();
    }

    /** The index of the field or range in the operation. Empty if it has none, or if the key is absent. */
    public OptionalInt findFieldIndex() {
        FailedCondition condition = getError().getFailedCondition();
        return condition.hasFieldIndex() ? OptionalInt.of(condition.getFieldIndex()) : OptionalInt.empty();
    }
}
