package io.xalog.client.atomikos;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.SYNC;

import com.atomikos.icatch.config.Configuration;
import com.atomikos.icatch.provider.ConfigProperties;
import com.atomikos.recovery.OltpLogFactory;
import io.xalog.client.log.DecisionLog;
import io.xalog.client.log.PrivateFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;
import java.util.regex.Pattern;

/** Refuses the configurations with which Atomikos loses or splits a transaction. */
final class AtomikosSettings {
    /** The host's IP address and ".tm", or "tm". Atomikos does not record whether the name was set. */
    private static final Pattern DEFAULT_NAME = Pattern.compile("((\\d+\\.){4}|(\\p{XDigit}*:){7}.*\\.)?tm");

    private AtomikosSettings() {
    }

    /** A file beside the log. Its name must not start with log_base_name, which Atomikos uses to find the log. */
    static Path resolveFile(String extension) {
        ConfigProperties settings = Configuration.getConfigProperties();
        return Path.of(settings.getLogBaseDir(), "xalog-" + settings.getLogBaseName() + extension).toAbsolutePath();
    }

    /** A system property takes precedence over these, so {@link #checkProperties} checks them too. */
    static void overrideDefaults() {
        ConfigProperties settings = Configuration.getConfigProperties();
        // Atomikos sleeps before it repeats a decision. If that sleep is interrupted, it drops the message and waits
        // for its reply for ever. The client resends decisions itself, and recovery those of other resources.
        settings.setProperty(ConfigProperties.OLTP_MAX_RETRIES_PROPERTY_NAME, "0");
        // A subtransaction has its own timeout and global ID, so neither a backup nor recovery can link it to its root.
        settings.setProperty(ConfigProperties.ALLOW_SUBTRANSACTIONS_PROPERTY_NAME, "false");
    }

    static void checkProperties(boolean hasOtherResources) {
        ConfigProperties settings = Configuration.getConfigProperties();
        List<String> problems = new ArrayList<>();
        if (!settings.getThrowOnHeuristic()) {
            problems.add(ConfigProperties.THROW_ON_HEURISTIC_PROPERTY_NAME + " is false, so commit() would return"
                    + " normally for a transaction that did not commit; set it to true");
        }
        if (!settings.getEnableLogging()) {
            problems.add(ConfigProperties.ENABLE_LOGGING_PROPERTY_NAME + " is false, so a crash would lose decisions");
        }
        String name = settings.getTmUniqueName();
        boolean needsName = !DecisionLog.isDisklessJvm();
        if (needsName && DEFAULT_NAME.matcher(name).matches()) {
            problems.add(ConfigProperties.TM_UNIQUE_NAME_PROPERTY_NAME + " is the default, " + name + ", which all"
                    + " JVMs of a host share; set a name that is unique to this JVM and survives its restarts");
        } else if (needsName && hasOtherResources && name.indexOf('/') != name.length() - 1) {
            problems.add(ConfigProperties.TM_UNIQUE_NAME_PROPERTY_NAME + " is " + name + ", so in resources other than"
                    + " xalog this JVM would roll back the branches of a JVM named " + name + "0; end every name with"
                    + " its only \"/\"");
        }
        if (settings.getOltpMaxRetries() != 0) {
            problems.add(ConfigProperties.OLTP_MAX_RETRIES_PROPERTY_NAME + " is " + settings.getOltpMaxRetries()
                    + ", so commit() could block for ever on an interrupted thread; remove the system property");
        }
        if (settings.getAllowSubTransactions()) {
            problems.add(ConfigProperties.ALLOW_SUBTRANSACTIONS_PROPERTY_NAME + " is true, so a nested transaction"
                    + " could be decided apart from its root; remove the system property");
        }
        if (settings.getMaxTimeout() <= 0) {
            problems.add(ConfigProperties.MAX_TIMEOUT_PROPERTY_NAME + " is " + settings.getMaxTimeout()
                    + ", so recovery would roll back transactions in progress; set a positive value");
        }
        if (ServiceLoader.load(OltpLogFactory.class, Configuration.class.getClassLoader()).stream().count() > 1) {
            problems.add("the class path has another OltpLogFactory; xalog supports only its own log, in log_base_dir");
        }
        if (!problems.isEmpty()) {
            throw new IllegalStateException("unsafe Atomikos settings:\n" + String.join("\n", problems));
        }
    }

    /**
     * Requires that {@link #checkProperties} has passed. A failed commit() reads this setting under the lock that a
     * shutdown holds, and the shutdown discards the settings that the application has passed to Atomikos.
     */
    static void pinThrowOnHeuristic() {
        System.setProperty(ConfigProperties.THROW_ON_HEURISTIC_PROPERTY_NAME, "true");
    }

    /**
     * Records the names, and requires every name that an earlier run recorded. Atomikos deletes a decision once the
     * registered resources have no branch of it, and would later roll back the branch on an omitted node.
     */
    static void checkResourceNames(List<String> names) {
        Path file = resolveNamesFile();
        // Release 0.2 had one file for each log_base_name, which JVMs can now share.
        Path previousFile = resolveFile(".resources");
        try {
            // The ID file exists from a run of release 0.2 until the next import, so also after a downgrade.
            if (Files.notExists(file) || !Files.notExists(resolveFile(".id"))) {
                checkRecordedNames(previousFile, names);
            }
            List<String> recordedNames = checkRecordedNames(file, names);
            List<String> newNames = names.stream().filter(name -> !recordedNames.contains(name)).toList();
            if (!newNames.isEmpty()) {
                PrivateFiles.createDirectories(file.getParent());
                PrivateFiles.openFile(file).close();
                Files.write(file, newNames, APPEND, SYNC);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot update " + file + ": " + exception, exception);
        }
    }

    private static Path resolveNamesFile() {
        return Path.of(AtomikosLog.resolveLogFile() + ".resources");
    }

    /**
     * For the import of a decision, because another JVM's import may have renamed the ID file. Must follow
     * {@link #checkResourceNames}, which leaves exactly the registered names in their file.
     */
    static void checkPreviousResourceNames() throws IOException {
        Path file = resolveNamesFile();
        checkRecordedNames(resolveFile(".resources"), Files.notExists(file) ? List.of() : Files.readAllLines(file));
    }

    /** Returns the lines of file, and throws if names lacks one. */
    private static List<String> checkRecordedNames(Path file, List<String> names) throws IOException {
        List<String> recordedNames = Files.notExists(file) ? List.of() : Files.readAllLines(file);
        List<String> missingNames =
                recordedNames.stream().filter(name -> !name.isBlank() && !names.contains(name)).toList();
        if (!missingNames.isEmpty()) {
            throw new IllegalStateException("Atomikos's log may have decisions for the resources " + missingNames
                    + "; pass them to Configuration.addResource before init(), or, if their nodes have no branch"
                    + " in doubt, delete their lines from " + file);
        }
        return recordedNames;
    }
}
