package io.xalog.client.internal.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.xalog.client.log.DecisionLog;
import io.xalog.v1.Error;
import io.xalog.v1.GetStoreInfoRequest;
import io.xalog.v1.HistoryPoint;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/**
 * What a manager's log remembers of one client's store across restarts: its latest history point, which exposes an old
 * disk, and its ID, which exposes an empty one. Either would report none of the branches that are in doubt.
 */
final class StoreMemory {
    private static final String ACCEPTED_LOSS_PROPERTY = "xalog.acceptDataLoss";
    private static final Comparator<HistoryPoint> POINT_ORDER =
            Comparator.comparing(HistoryPoint::getIncarnation, Long::compareUnsigned)
                    .thenComparing(HistoryPoint::getSyncedPosition, Long::compareUnsigned);

    private final DecisionLog log;
    private final String nameKey;
    /** Once set, a later client with the same name may replace the ID. Only the log's writer uses it. */
    private boolean isIdSaved;

    StoreMemory(DecisionLog log, String resourceName) {
        this.log = log;
        nameKey = "resource/" + resourceName;
    }

    /**
     * The request that the store with reportedId must accept. It marks no store as stale, because the point may be from
     * a rehearsal's copy. A pinned ID replaces the remembered one.
     */
    GetStoreInfoRequest buildCheck(ByteString reportedId, boolean isPinned) {
        ByteString storeId = isPinned ? reportedId : getStoreIdOrDefault(reportedId);
        GetStoreInfoRequest.Builder request = GetStoreInfoRequest.newBuilder().setExpectedStoreId(storeId);
        HistoryPoint point = decodePoint(log.findRecord(buildPointKey(storeId)));
        return point == null ? request.build() : request.setKnownPoint(point).setSkipStaleMark(true).build();
    }

    /**
     * Forgets the point of a refused check, if both the property and the store have accepted its loss. Any other store
     * would present a branch as undecided although it may have lost its commit.
     */
    boolean tryForgetPoint(GetStoreInfoRequest check, ByteString reportedId, Error refusal) {
        boolean isAccepted = check.getExpectedStoreId().equals(reportedId) && isNamedByProperty(check.getKnownPoint())
                && refusal.getIsLossAccepted();
        if (isAccepted) {
            log.removeRecord(buildPointKey(reportedId));
        }
        return isAccepted;
    }

    private static boolean isNamedByProperty(HistoryPoint point) {
        return List.of(System.getProperty(ACCEPTED_LOSS_PROPERTY, "").split(",")).contains(formatPoint(point));
    }

    ByteString getStoreIdOrDefault(ByteString defaultId) {
        byte[] rememberedId = log.findRecord(nameKey);
        return rememberedId == null ? defaultId : ByteString.copyFrom(rememberedId);
    }

    /** The remedy for a refused check. The property names the point, so it cannot accept a later loss too. */
    String describeRemedy(GetStoreInfoRequest check, ByteString reportedId) {
        return "; the decision log " + log.getPath() + " remembers that. If it is intended, "
                + (check.getExpectedStoreId().equals(reportedId)
                        ? "run `xalog accept-data-loss` on the stopped node unless you have, and restart the JVM"
                                + " with -D" + ACCEPTED_LOSS_PROPERTY + "=" + formatPoint(check.getKnownPoint())
                        : "pin the new store's ID");
    }

    /** Adds the records that are out of date to changes. Requires that the point's store has passed the check. */
    void addChanges(HistoryPoint point, Map<String, byte[]> changes) {
        String key = buildPointKey(point.getStoreId());
        HistoryPoint savedPoint = decodePoint(changes.getOrDefault(key, log.findRecord(key)));
        if (savedPoint == null || POINT_ORDER.compare(savedPoint, point) < 0) {
            changes.put(key, point.toByteArray());
        }
        byte[] storeId = point.getStoreId().toByteArray();
        isIdSaved |= Arrays.equals(log.findRecord(nameKey), storeId);
        if (!isIdSaved) {
            changes.put(nameKey, storeId);
        }
    }

    private static String buildPointKey(ByteString storeId) {
        return "store/" + HexFormat.of().formatHex(storeId.toByteArray());
    }

    private static String formatPoint(HistoryPoint point) {
        return HexFormat.of().formatHex(point.getStoreId().toByteArray())
                + ":" + Long.toUnsignedString(point.getIncarnation())
                + ":" + Long.toUnsignedString(point.getSyncedPosition());
    }

    private static HistoryPoint decodePoint(byte[] value) {
        try {
            return value == null ? null : HistoryPoint.parseFrom(value);
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalStateException("the decision log has an invalid history point", exception);
        }
    }
}
