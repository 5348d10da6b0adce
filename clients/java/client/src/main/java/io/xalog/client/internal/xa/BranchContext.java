package io.xalog.client.internal.xa;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import io.xalog.client.XalogXid;
import io.xalog.client.internal.commit.TransactionIds;
import io.xalog.client.log.RunHistory;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * The coordinator_context of a branch: the manager's run that prepared it, the JVM's time then, and the other branches
 * of its transaction that vote. The text is "RUN_ID @UNIX_MILLIS #NONCE", and then " STORE_ID/LENGTH:SUFFIX" for each
 * sibling, all in hexadecimal. NONCE tells the votes of two JVMs from one memory image apart.
 * The sibling's branch qualifier is the first LENGTH bytes of this branch's, and then SUFFIX.
 * " ..." follows if not all siblings fit. Release 0.3 wrote no time, earlier clients no /LENGTH, and release 0.2 wrote
 * LOG_ID/RUN_ID, which parses as the run LOG_ID without siblings. assessment.rs also reads the store IDs.
 */
public record BranchContext(String runId, OptionalLong unixMillis, List<Sibling> siblings, boolean isTruncated) {
    /** The node's limit. */
    private static final int MAX_LENGTH = 4096;
    private static final int NONCE_LENGTH = 6;
    private static final String TRUNCATION_MARKER = " ...";
    private static final HexFormat HEX = HexFormat.of();
    private static final Pattern TIME_PATTERN = Pattern.compile(" @(\\p{XDigit}{1,16})");
    private static final Pattern SIBLING_PATTERN =
            Pattern.compile(" (\\p{XDigit}{32})(?:/(\\p{XDigit}{2}))?:((\\p{XDigit}{2}){0,64})");

    public record Sibling(String storeId, XalogXid xid) {
    }

    /** Accepts any bytes, because other managers share the node. runId is empty if the context is. */
    public static BranchContext parseContext(XalogXid xid, ByteString context) {
        String text = context.toString(ISO_8859_1);
        List<Sibling> siblings =
                SIBLING_PATTERN.matcher(text).results().map(match -> parseSibling(xid, match)).toList();
        OptionalLong unixMillis = TIME_PATTERN.matcher(text).results()
                .mapToLong(match -> HexFormat.fromHexDigitsToLong(match.group(1))).findFirst();
        return new BranchContext(text.substring(0, Math.min(text.length(), RunHistory.RUN_ID_LENGTH)), unixMillis,
                siblings, text.endsWith(TRUNCATION_MARKER));
    }

    private static Sibling parseSibling(XalogXid xid, MatchResult match) {
        int sharedLength = match.group(2) == null ? 0 : HexFormat.fromHexDigits(match.group(2));
        byte[] qualifier = ByteString.copyFrom(Arrays.copyOf(xid.getBranchQualifier(), sharedLength))
                .concat(ByteString.fromHex(match.group(3))).toByteArray();
        return new Sibling(match.group(1), new XalogXid(xid.getFormatId(), xid.getGlobalTransactionId(),
                Arrays.copyOf(qualifier, Math.min(qualifier.length, XalogXid.MAXBQUALSIZE))));
    }

    /** At least 24 siblings fit, about 60 with Narayana's branch qualifiers, and 109 of a fleet. */
    public static ByteString encodeContext(XalogXid xid, String runId, List<Sibling> siblings) {
        StringBuilder text =
                new StringBuilder(runId).append(" @").append(Long.toHexString(System.currentTimeMillis()));
        text.append(" #").append(HEX.formatHex(TransactionIds.createNonce(), Long.BYTES - NONCE_LENGTH, Long.BYTES));
        byte[] ownQualifier = xid.getBranchQualifier();
        for (Sibling sibling : siblings) {
            byte[] qualifier = sibling.xid().getBranchQualifier();
            int mismatchIndex = Arrays.mismatch(ownQualifier, qualifier);
            int sharedLength = mismatchIndex < 0 ? qualifier.length : mismatchIndex;
            String entry = " " + sibling.storeId() + "/" + HEX.toHexDigits((byte) sharedLength) + ":"
                    + HEX.formatHex(qualifier, sharedLength, qualifier.length);
            if (text.length() + entry.length() + TRUNCATION_MARKER.length() > MAX_LENGTH) {
                text.append(TRUNCATION_MARKER);
                break;
            }
            text.append(entry);
        }
        return ByteString.copyFromUtf8(text.toString());
    }
}
