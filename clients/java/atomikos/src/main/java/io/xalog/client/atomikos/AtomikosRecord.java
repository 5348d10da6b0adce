package io.xalog.client.atomikos;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.atomikos.recovery.PendingTransactionRecord;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A value in the decision log: Atomikos's own line, and then a line with the names of the transaction's XA resources,
 * each URL-encoded and preceded by a space. resourceNames is null, and that line is absent, if they are unknown.
 */
record AtomikosRecord(PendingTransactionRecord record, List<String> resourceNames) {
    static AtomikosRecord decodeRecord(byte[] value) {
        String[] lines = new String(value, UTF_8).split("\n", -1);
        List<String> names = lines.length == 1 ? null
                : Stream.of(lines[1].split(" ", -1)).skip(1).map(name -> URLDecoder.decode(name, UTF_8)).toList();
        return new AtomikosRecord(PendingTransactionRecord.fromRecord(lines[0]), names);
    }

    byte[] encodeRecord() {
        String names = resourceNames == null ? "" : resourceNames.stream()
                .map(name -> " " + URLEncoder.encode(name, UTF_8))
                .collect(Collectors.joining("", "\n", ""));
        return (record.toRecord().strip() + names).getBytes(UTF_8);
    }
}
