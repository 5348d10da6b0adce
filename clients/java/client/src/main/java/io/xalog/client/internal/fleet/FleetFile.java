package io.xalog.client.internal.fleet;

import io.xalog.client.internal.DaemonThreads;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A fleet file, whose changes reach a running JVM. Its owner must not let calls of {@link #reload} overlap. */
public final class FleetFile {
    private static final int MAX_FILE_SIZE = 1 << 20;
    /** Polling the contents notices a rename, an overwrite and a swapped symbolic link alike. */
    private static final long POLL_INTERVAL_MILLIS = 500;
    private static final System.Logger LOGGER = System.getLogger(FleetFile.class.getName());

    private final Path path;
    /** None is removed: it may have branches in doubt, and a truncated file can be valid. */
    private final Map<String, FleetStore> stores = new LinkedHashMap<>();
    private byte[] loadedContents;
    /** Only the polling thread uses it. */
    private String loggedFailure;
    private volatile boolean isClosed;

    public FleetFile(Path path) {
        this.path = path.toAbsolutePath();
    }

    /**
     * Passes each new or changed store to applyStore. If that throws, the next call passes the store again.
     *
     * @throws IllegalArgumentException if the file is unreadable or invalid, which changes nothing
     */
    public void reload(Consumer<FleetStore> applyStore) {
        byte[] contents = readContents();
        if (Arrays.equals(contents, loadedContents)) {
            return;
        }
        List<FleetStore> listedStores = new FleetFileParser(path, stores.values()).parseStores(contents);
        List<String> unlistedNames = new ArrayList<>(stores.keySet());
        loadedContents = null;
        for (FleetStore store : listedStores) {
            unlistedNames.remove(store.name());
            if (!store.equals(stores.get(store.name()))) {
                applyStore.accept(store);
                stores.put(store.name(), store);
            }
        }
        loadedContents = contents;
        if (!unlistedNames.isEmpty()) {
            LOGGER.log(Level.WARNING, this + " lacks " + unlistedNames + ", which stay in use until a restart");
        }
    }

    private byte[] readContents() {
        // Unlike a channel, this stream works on an interrupted thread, and its errors name the cause.
        try (InputStream input = new FileInputStream(path.toFile())) {
            byte[] contents = input.readNBytes(MAX_FILE_SIZE + 1);
            if (contents.length > MAX_FILE_SIZE) {
                throw new IOException("the file has over " + MAX_FILE_SIZE + " bytes");
            }
            return contents;
        } catch (IOException exception) {
            throw new IllegalArgumentException("cannot read " + this + ": " + exception.getMessage(), exception);
        }
    }

    /** Runs reloadTask twice a second until {@link #close}, and logs its failures. A pipe is read only once. */
    public void startPolling(Runnable reloadTask) {
        if (Files.isRegularFile(path)) {
            DaemonThreads.createThread("xalog-fleet-file",
                    () -> DaemonThreads.repeatTask(POLL_INTERVAL_MILLIS, () -> pollFile(reloadTask))).start();
        }
    }

    private boolean pollFile(Runnable reloadTask) {
        try {
            reloadTask.run();
            loggedFailure = null;
        } catch (RuntimeException failure) {
            if (!failure.toString().equals(loggedFailure)) {
                LOGGER.log(Level.WARNING, "cannot reload " + this + "; the previous stores stay in use: " + failure);
            }
            loggedFailure = failure.toString();
        }
        return isClosed;
    }

    public boolean isClosed() {
        return isClosed;
    }

    public void close() {
        isClosed = true;
    }

    @Override
    public String toString() {
        return "the fleet file \"" + path + "\"";
    }
}
