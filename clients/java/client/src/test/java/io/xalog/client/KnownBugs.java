package io.xalog.client;

import static org.junit.jupiter.api.Assertions.assertThrows;

import org.junit.jupiter.api.function.Executable;
import org.opentest4j.AssertionFailedError;

/** Marks the assertions that open bugs break. */
public final class KnownBugs {
    private KnownBugs() {
    }

    /** Passes only if assertion, which states the correct behavior, fails. bugName is a file in journal/bugs. */
    public static void expectFailure(String bugName, Executable assertion) {
        assertThrows(AssertionFailedError.class, assertion, "journal/bugs/" + bugName + ".md appears to be fixed");
    }
}
