package io.xalog.client;

import io.xalog.v1.EstimateRange;
import io.xalog.v1.Operation;
import io.xalog.v1.RangeSummary;

/**
 * The size of a {@link KeyRange}.
 *
 * @param byteCount of the keys and values
 * @param isExact whether the rows were counted, not sampled
 */
public record RangeEstimate(long rowCount, long byteCount, boolean isExact) {
    static RangeEstimate fetchEstimate(XalogClient client, KeyRange keys) {
        EstimateRange.Builder estimate = EstimateRange.newBuilder().setKeys(keys.getSelection());
        RangeSummary summary = client.execute(Operation.newBuilder().setEstimateRange(estimate).build())
                .get(0).getSummary();
        return new RangeEstimate(summary.getRowCount(), summary.getByteCount(), summary.getIsExact());
    }
}
