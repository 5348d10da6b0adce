package io.xalog.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import io.xalog.client.log.RunHistory;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The coordinator_context of a branch: the manager's run that prepared it, and the other branches of its transaction
 * that write. The text is RUN_ID, and then " STORE_ID:BRANCH_QUALIFIER" for each sibling, all in hexadecimal.
 * Release 0.2 wrote LOG_ID/RUN_ID, which parses as the run LOG_ID without siblings.
 */
record BranchContext(String runId, List<Sibling> siblings) {
    /** The node's limit. */
    private static final int MAX_LENGTH = 4096;
    private static final Pattern SIBLING_PATTERN = Pattern.compile(" (\\p{XDigit}{32}):((\\p{XDigit}{2}){0,64})");

    record Sibling(String storeId, XalogXid xid) {
    }

    /** Accepts any bytes, because other managers share the node. runId is empty if the context is. */
    static BranchContext parseContext(XalogXid xid, ByteString context) {
        String text = context.toString(ISO_8859_1);
        List<Sibling> siblings = SIBLING_PATTERN.matcher(text).results()
                .map(match -> new Sibling(match.group(1), new XalogXid(
                        xid.getFormatId(), xid.getGlobalTransactionId(), HexFormat.of().parseHex(match.group(2)))))
                .toList();
        return new BranchContext(text.substring(0, Math.min(text.length(), RunHistory.RUN_ID_LENGTH)), siblings);
    }

    /** Omits the siblings that do not fit, after at least 25. Managers commit the first ones first. */
    ByteString encodeContext() {
        StringBuilder text = new StringBuilder(runId);
        for (Sibling sibling : siblings) {
            String entry = " " + sibling.storeId() + ":" + HexFormat.of().formatHex(sibling.xid().getBranchQualifier());
            if (text.length() + entry.length() <= MAX_LENGTH) {
                text.append(entry);
            }
        }
        return ByteString.copyFromUtf8(text.toString());
    }
}
