package io.xalog.records;

import io.xalog.client.ConditionFailedException;
import io.xalog.client.Operations;
import io.xalog.records.RecordConditionException.Reason;
import io.xalog.v1.FieldOperation;
import io.xalog.v1.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Consecutive field operations on one row, which the store runs as one update. */
final class FieldUpdate implements Database.FailureHandler {
    /** With the header checks, the store's limit of 64. */
    private static final int MAX_STEP_COUNT = 64 - RowCodec.MAX_FIXED_FIELD_COUNT;

    final Key key;
    private final Database database;
    private final Table<?> table;
    private final List<Step> steps = new ArrayList<>();
    private int headerCount;

    /** description follows the row's key in the message of a failure. */
    record Step(Field<?> field, FieldOperation operation, Reason reason, Supplier<String> description) {
    }

    FieldUpdate(Database database, Table<?> table, Key key) {
        this.database = database;
        this.table = table;
        this.key = key;
    }

    boolean isFull() {
        return steps.size() == MAX_STEP_COUNT;
    }

    void addStep(Step step) {
        steps.add(step);
        headerCount = Math.max(headerCount, step.field().index + 1);
    }

    /**
     * A row of an older version of the record has other data at a field's offset. That may be a user's string with the
     * bytes of the field's header, so only the headers of all preceding fields prove the layout.
     */
    Operation buildOperation() {
        return Operations.update(key.bytes(), Stream.concat(
                table.fixedFields.stream().limit(headerCount).map(field -> field.headerCheck),
                steps.stream().map(Step::operation)).toArray(FieldOperation[]::new));
    }

    @Override
    public void handleFailure(ConditionFailedException failure) {
        int index = failure.findFieldIndex().orElseThrow(() -> RecordConditionException.reportMissingRow(key));
        if (index >= headerCount) {
            Step step = steps.get(index - headerCount);
            throw new RecordConditionException(
                    step.reason(), step.field().getName(), key + " " + step.description().get());
        }
        database.callTransaction(transaction -> transaction.modifyRow(table, key, UnaryOperator.identity()));
    }
}
