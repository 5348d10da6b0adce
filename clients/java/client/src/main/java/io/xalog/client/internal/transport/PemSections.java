package io.xalog.client.internal.transport;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Separates a PEM file's sections from its comments, by the rules of crates/xalog-tls/src/pem_sections.rs. */
final class PemSections {
    static final Pattern CERTIFICATE_LABELS = Pattern.compile("CERTIFICATE|PKCS7");
    static final Pattern KEY_LABELS = Pattern.compile(".*PRIVATE KEY");

    private static final Pattern MARKER = Pattern.compile("-----(BEGIN|END) (.*?)-----\\s*");
    /** With an END marker too, the comment character may apply only to the previous section. */
    private static final Pattern COMMENTED_BEGIN_MARKER = Pattern.compile("(?!.*-----END )[^A-Za-z0-9-].*-----BEGIN ");
    /** No ASCII or UTF-8 text starts with the tag of a sequence and a length of the long form. */
    private static final Pattern DER_PREFIX = Pattern.compile("\\x30[\\x80-\\x84]");

    private final Path file;
    private final Pattern labelPattern;
    private final StringBuilder sections = new StringBuilder();
    /** Null outside a section. */
    private String openLabel;
    private boolean isCommented;

    private PemSections(Path file, Pattern labelPattern) {
        this.file = file;
        this.labelPattern = labelPattern;
    }

    /**
     * Returns the sections of content that match labelPattern, with each marker on a line of its own. DER, which the
     * JDK reads too, is returned unchanged.
     *
     * @throws IllegalArgumentException if a section lacks a marker, or is a certificate of another form
     */
    static InputStream openSections(Path file, byte[] content, Pattern labelPattern) {
        String text = new String(content, StandardCharsets.ISO_8859_1);
        if (DER_PREFIX.matcher(text).lookingAt()) {
            return new ByteArrayInputStream(content);
        }
        PemSections parser = new PemSections(file, labelPattern);
        // PEM is ASCII. Windows tools add a byte order mark or use UTF-16, also when they append to UTF-8.
        text.replaceAll("[^\\x01-\\x7f]", "").lines().map(String::strip).forEach(parser::parseLine);
        if (parser.openLabel != null) {
            throw parser.createException(parser.openLabel, "has no -----END line");
        }
        return new ByteArrayInputStream(parser.sections.toString().getBytes(StandardCharsets.US_ASCII));
    }

    /** A marker counts at the start of a line, or after another: joined files may lack the newline between them. */
    private void parseLine(String line) {
        Matcher marker = MARKER.matcher(line);
        while (marker.lookingAt()) {
            parseMarker(marker.group(1), marker.group(2));
            marker.region(marker.end(), line.length());
        }
        String remainder = line.substring(marker.regionStart());
        if (openLabel != null && !remainder.isEmpty()) {
            appendLine(openLabel, remainder);
        } else if (remainder.contains("-----BEGIN ") || remainder.contains("-----END ")) {
            isCommented = COMMENTED_BEGIN_MARKER.matcher(remainder).lookingAt();
        }
    }

    private void parseMarker(String kind, String label) {
        boolean isBegin = kind.equals("BEGIN");
        if (openLabel != null && (isBegin || !label.equals(openLabel))) {
            throw createException(openLabel, "has no -----END line");
        } else if (isBegin && labelPattern == CERTIFICATE_LABELS && label.endsWith(" CERTIFICATE")) {
            throw createException(label, "is not supported; `openssl x509` converts it to a CERTIFICATE");
        } else if (isBegin || openLabel != null) {
            appendLine(label, "-----" + kind + " " + label + "-----");
        } else if (!isCommented) {
            throw createException(label, "has no -----BEGIN line");
        }
        openLabel = isBegin ? label : null;
        isCommented = false;
    }

    private void appendLine(String label, String line) {
        if (labelPattern.matcher(label).matches()) {
            sections.append(line).append('\n');
        }
    }

    private IllegalArgumentException createException(String label, String reason) {
        return new IllegalArgumentException(file + " is unusable: its section " + label + " " + reason);
    }
}
