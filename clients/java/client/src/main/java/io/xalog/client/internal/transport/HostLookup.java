package io.xalog.client.internal.transport;

import io.xalog.client.internal.DaemonThreads;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * One client's lookups of one host name. A lookup outlives the connection attempt that started it, and only the first
 * delays one for long, so a slow or silent name server stops no failover. See journal/names.md.
 */
final class HostLookup {
    /** A healthy name server answers within this time. */
    private static final long REFRESH_TIMEOUT_MILLIS = 50;
    /** Exceeds the 30 s for which a JVM caches an answer by default. */
    private static final long SPELLING_PERIOD_MILLIS = 32_000;
    private static final int MAX_VARIED_LETTER_COUNT = 7;

    public interface SystemResolver {
        InetAddress[] getAllByName(String name) throws UnknownHostException;
    }

    private final String name;
    private final SystemResolver resolver;
    /** Null unless a lookup's thread runs. */
    private CompletableFuture<List<InetAddress>> runningLookup;
    /** Null until a lookup has succeeded. */
    private volatile List<InetAddress> latestAddresses;
    /** DNS ignores case, but not every reader of a hosts file does. Set once two spellings have agreed. */
    private boolean ignoresCase;

    HostLookup(String name, SystemResolver resolver) {
        this.name = name;
        this.resolver = resolver;
    }

    /** Never blocks. The future fails with UnknownHostException only if no lookup has succeeded yet. */
    synchronized CompletableFuture<List<InetAddress>> getAddresses() {
        List<InetAddress> previous = latestAddresses;
        if (runningLookup == null) {
            CompletableFuture<List<InetAddress>> result = new CompletableFuture<>();
            DaemonThreads.createThread("xalog-lookup", () -> runLookup(result)).start();
            runningLookup = result;
        }
        return previous == null ? runningLookup : runningLookup.exceptionally(failure -> previous)
                .completeOnTimeout(previous, REFRESH_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void runLookup(CompletableFuture<List<InetAddress>> result) {
        try {
            String spelling = chooseSpelling(name, TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
            latestAddresses = List.of(resolver.getAllByName(ignoresCase ? spelling : name));
            if (!ignoresCase) {
                result.complete(latestAddresses);
                ignoresCase = !Collections.disjoint(latestAddresses, List.of(resolver.getAllByName(spelling)));
            }
        } catch (UnknownHostException | RuntimeException | Error failure) {
            result.completeExceptionally(failure);
        } finally {
            synchronized (this) {
                runningLookup = null;
            }
            result.complete(latestAddresses);
        }
    }

    /**
     * A library can neither clear nor shorten the JVM's cache, which would hide a restarted member's new address. Its
     * keys are case-sensitive, so this changes the case of some letters, and repeats a choice only once it has expired.
     */
    static String chooseSpelling(String name, long timeMillis) {
        char[] characters = name.toCharArray();
        int[] letterIndexes = IntStream.range(0, characters.length)
                .filter(index -> Character.isLetter(characters[index]))
                .limit(MAX_VARIED_LETTER_COUNT)
                .toArray();
        long spellingCount = (1L << letterIndexes.length) - 1;
        long caseMask = 1 + Math.floorMod(timeMillis, SPELLING_PERIOD_MILLIS) * spellingCount / SPELLING_PERIOD_MILLIS;
        for (int bit = 0; bit < letterIndexes.length; bit++) {
            if ((caseMask >> bit & 1) == 1) {
                characters[letterIndexes[bit]] ^= 'a' ^ 'A';
            }
        }
        return new String(characters);
    }
}
