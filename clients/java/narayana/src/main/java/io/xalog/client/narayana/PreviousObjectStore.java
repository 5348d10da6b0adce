package io.xalog.client.narayana;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.arjuna.ats.arjuna.common.ObjectStoreEnvironmentBean;
import com.arjuna.ats.arjuna.common.Uid;
import com.arjuna.ats.arjuna.common.arjPropertyManager;
import com.arjuna.ats.arjuna.exceptions.ObjectStoreException;
import com.arjuna.ats.arjuna.objectstore.ObjectStoreAPI;
import com.arjuna.ats.arjuna.state.InputObjectState;
import com.arjuna.ats.internal.arjuna.common.UidHelper;
import com.arjuna.ats.internal.arjuna.objectstore.FileSystemStore;
import com.arjuna.ats.internal.arjuna.objectstore.ShadowNoFileLockStore;
import com.arjuna.ats.internal.arjuna.objectstore.ShadowingStore;
import com.arjuna.common.internal.util.ClassloadingUtility;
import io.xalog.client.log.DecisionLog;
import io.xalog.client.log.RunHistory;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Imports the records of the object store that an application used before {@link XalogObjectStore}. */
final class PreviousObjectStore {
    /** The class of that store, unless it is Narayana's default. */
    static final String TYPE_PROPERTY = "xalog.previousObjectStoreType";

    private PreviousObjectStore() {
    }

    static void importRecords(DecisionLog log, String nodeIdentifier) throws IOException {
        ObjectStoreEnvironmentBean settings = arjPropertyManager.getObjectStoreEnvironmentBean();
        String idFileName = "xalog-" + URLEncoder.encode(nodeIdentifier, UTF_8) + ".id";
        String type = System.getProperty(TYPE_PROPERTY);
        if (type == null) {
            Path directory = Path.of(settings.getObjectStoreDir(), ShadowNoFileLockStore.class.getSimpleName());
            importStore(log, null, directory.resolve(idFileName),
                    () -> readFiles(appendRoot(directory, settings.getLocalOSRoot())));
            return;
        }
        ObjectStoreAPI store = ClassloadingUtility.loadAndInstantiateClass(ObjectStoreAPI.class, type, null);
        if (store == null) {
            throw new IOException(TYPE_PROPERTY + " is " + type + ", which Narayana cannot instantiate");
        }
        // Release 0.2 kept the ID of a journal in the journal's directory, which is now that of the log.
        Path idDirectory =
                store instanceof FileSystemStore files ? Path.of(files.storeDir()) : log.getPath().getParent();
        Path idFile = idDirectory.resolve(idFileName);
        importStore(log, type, idFile, () -> store instanceof ShadowingStore files
                ? readFiles(appendRoot(idDirectory, files.storeRoot())) : readStore(store));
    }

    /** As ObjectStore.locateStore, which appends root even if it starts with a separator, unlike Path.resolve. */
    private static Path appendRoot(Path directory, String root) {
        return Path.of(directory.toString(), root == null || root.isEmpty() ? "defaultStore" : root);
    }

    /** type is null for the default store. Any other is imported once, even if it is named after the first start. */
    private static void importStore(DecisionLog log, String type, Path idFile, RunHistory.PreviousLog store)
            throws IOException {
        String typeKey = "imported-store/" + Objects.requireNonNullElse(type, "default");
        RunHistory.importPreviousLog(log, idFile, type != null && log.findRecord(typeKey) == null, () -> {
            Map<String, byte[]> records = store.readRecords();
            records.put(typeKey, new byte[0]);
            return records;
        });
    }

    /**
     * Bypasses the store, which takes an empty file or a failed listing for no record. An empty file may be a decision
     * that a crash erased. Narayana cannot load it and marks it as expired, which keeps its branches in doubt.
     */
    private static Map<String, byte[]> readFiles(Path root) throws IOException {
        Map<String, byte[]> records = new HashMap<>();
        // A JVM that shares root may move a record to the expired type during one pass. The other pass then reads it.
        readPath(root, root, records);
        readPath(root, root, records);
        return records;
    }

    private static void readPath(Path root, Path path, Map<String, byte[]> records) throws IOException {
        try {
            if (Files.readAttributes(path, BasicFileAttributes.class).isDirectory()) {
                try (Stream<Path> children = Files.list(path)) {
                    for (Path child : children.toList()) {
                        readPath(root, child, records);
                    }
                }
                return;
            }
            Uid uid = new Uid(path.getFileName().toString(), true);
            // HashedStore divides each type into directories with names such as #17#.
            String type = "/" + root.relativize(path.getParent()).toString().replace('\\', '/')
                    .replaceFirst("/#\\d+#$", "");
            if (uid.valid() && !path.getParent().equals(root)) {
                addRecord(records, uid, type, Files.readAllBytes(path));
            }
        } catch (NoSuchFileException exception) {
            // A JVM that shares root deletes each record when its transaction finishes. A dangling link is no deletion.
            if (Files.isSymbolicLink(path)) {
                throw exception;
            }
        }
    }

    private static Map<String, byte[]> readStore(ObjectStoreAPI store) throws IOException {
        Map<String, byte[]> records = new HashMap<>();
        store.start();
        try {
            InputObjectState types = new InputObjectState();
            checkSuccess(store.allTypes(types), "list the types");
            for (String type; types.notempty() && !(type = types.unpackString()).isEmpty();) {
                readType(store, type.startsWith("/") ? type : "/" + type, records);
            }
            return records;
        } catch (ObjectStoreException exception) {
            throw new IOException(exception);
        } finally {
            store.stop();
        }
    }

    private static void readType(ObjectStoreAPI store, String type, Map<String, byte[]> records)
            throws IOException, ObjectStoreException {
        InputObjectState uids = new InputObjectState();
        checkSuccess(store.allObjUids(type, uids), "list the records of type " + type);
        for (Uid uid; (uid = UidHelper.unpackFrom(uids)).notEquals(Uid.nullUid());) {
            InputObjectState state = store.read_committed(uid, type);
            checkSuccess(state != null, "read the record " + uid);
            addRecord(records, uid, type, state.buffer());
        }
    }

    /** Narayana expires an intact record after one failed read, so the imported one is replayed again. */
    private static void addRecord(Map<String, byte[]> records, Uid uid, String type, byte[] value) {
        String newType = type.equals(XalogObjectStore.EXPIRED_TYPE) ? XalogObjectStore.TRANSACTION_TYPE : type;
        records.merge(XalogObjectStore.buildKey(uid, newType), value,
                (first, second) -> first.length < second.length ? second : first);
    }

    private static void checkSuccess(boolean isSuccess, String action) throws IOException {
        if (!isSuccess) {
            throw new IOException("the previous object store failed to " + action);
        }
    }
}
