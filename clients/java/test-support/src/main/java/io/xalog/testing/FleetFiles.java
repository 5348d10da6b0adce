package io.xalog.testing;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Writes fleet files. */
public final class FleetFiles {
    private FleetFiles() {
    }

    public static String formatStore(String name, String storeId, String address) {
        return "[[store]]\nname = '" + name + "'\nid = '" + storeId + "'\naddresses = ['" + address + "']\n";
    }

    /** Renames a new file, as many editors do. Returns path. */
    public static Path replaceFile(Path path, byte[] contents) throws IOException {
        Path newPath = Files.write(path.resolveSibling(path.getFileName() + ".new"), contents);
        return Files.move(newPath, path, StandardCopyOption.ATOMIC_MOVE);
    }

    public static Path replaceFile(Path path, String text) throws IOException {
        return replaceFile(path, text.getBytes(StandardCharsets.UTF_8));
    }
}
