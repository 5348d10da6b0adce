package io.xalog.client;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.regex.Pattern;
import javax.transaction.xa.Xid;

/** An immutable XID with value equality. It prints in the form that the command line accepts. */
public record XalogXid(io.xalog.v1.Xid message) implements Xid {
    private static final int NULL_FORMAT_ID = -1;
    private static final Pattern LITERAL_PART = Pattern.compile("(?!0x)[A-Za-z0-9._-]*");

    public XalogXid {
        int globalSize = message.getGlobalTransactionId().size();
        int qualifierSize = message.getBranchQualifier().size();
        if (message.getFormatId() == NULL_FORMAT_ID) {
            throw new IllegalArgumentException("formatId -1 is the null XID");
        }
        if (globalSize < 1 || globalSize > MAXGTRIDSIZE) {
            throw new IllegalArgumentException(
                    "globalTransactionId has " + globalSize + " bytes; expected 1 to " + MAXGTRIDSIZE);
        }
        if (qualifierSize > MAXBQUALSIZE) {
            throw new IllegalArgumentException(
                    "branchQualifier has " + qualifierSize + " bytes; expected at most " + MAXBQUALSIZE);
        }
    }

    public XalogXid(int formatId, byte[] globalTransactionId, byte[] branchQualifier) {
        this(io.xalog.v1.Xid.newBuilder()
                .setFormatId(formatId)
                .setGlobalTransactionId(copyPart(globalTransactionId))
                .setBranchQualifier(copyPart(branchQualifier))
                .build());
    }

    public static XalogXid copyOf(Xid xid) {
        if (xid == null) {
            throw new IllegalArgumentException("xid is null");
        }
        return xid instanceof XalogXid immutableXid
                ? immutableXid
                : new XalogXid(xid.getFormatId(), xid.getGlobalTransactionId(), xid.getBranchQualifier());
    }

    private static ByteString copyPart(byte[] part) {
        return part == null ? ByteString.EMPTY : ByteString.copyFrom(part);
    }

    private static String formatPart(byte[] part) {
        String text = new String(part, StandardCharsets.ISO_8859_1);
        return LITERAL_PART.matcher(text).matches() ? text : "0x" + HexFormat.of().formatHex(part);
    }

    @Override
    public int getFormatId() {
        return message.getFormatId();
    }

    @Override
    public byte[] getGlobalTransactionId() {
        return message.getGlobalTransactionId().toByteArray();
    }

    @Override
    public byte[] getBranchQualifier() {
        return message.getBranchQualifier().toByteArray();
    }

    @Override
    public String toString() {
        return getFormatId() + ":" + formatPart(getGlobalTransactionId()) + ":"
                + formatPart(getBranchQualifier());
    }
}
