package io.xalog.jtacheck;

import java.util.List;

/**
 * The argument of {@link BookingProcess}.
 *
 * @param runName is unique to the process, and starts the IDs of its attempts
 * @param tlsDirectory is null without TLS
 */
record JvmSettings(Manager manager, Mode mode, String managerName, String runName, String logDirectory,
        String historyFile, List<String> endpoints, List<String> storeIds, String jdbcUrl, int threadCount, long seed,
        String tlsDirectory, int coldRegisterCount) {
    enum Mode {
        /** One resource, with neither a name nor a directory. */
        DISKLESS,
        /** One resource, with a directory that is deleted when the JVM ends. */
        DISPOSABLE,
        /** Any resources. The JVM restarts with its name and its decision log. */
        PERSISTENT,
    }
}
