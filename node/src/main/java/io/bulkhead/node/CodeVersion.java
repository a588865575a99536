package io.bulkhead.node;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.bulkhead.agreement.Agreement;
import io.bulkhead.allocation.Negotiation;
import io.bulkhead.controller.parent.ParentController;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.model.network.Network;
import io.bulkhead.replay.Replay;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/** Identifies the code that a parent replica executes. Two builds with one release number may still decide differently. */
final class CodeVersion {
    /** One class of each module on which the outputs and the store depend. */
    private static final List<Class<?>> MODULE_CLASSES = List.of(
            Agreement.class,
            Replay.class,
            ParentMachine.class,
            ParentController.class,
            Negotiation.class,
            ParentInventory.class,
            Network.class);

    private CodeVersion() {}

    /** Hashes the checksums of the class files, which the time of a build does not change. Classes outside a jar are skipped. */
    static String compute() throws IOException {
        Hasher hasher = Hashing.farmHashFingerprint64().newHasher();
        for (Class<?> type : MODULE_CLASSES) {
            Path location = findLocation(type);
            if (Files.isRegularFile(location)) {
                try (ZipFile jar = new ZipFile(location.toFile())) {
                    jar.stream()
                            .filter(entry -> entry.getName().endsWith(".class"))
                            .mapToLong(ZipEntry::getCrc)
                            .sorted()
                            .forEach(hasher::putLong);
                }
            }
        }
        return hasher.hash().toString();
    }

    private static Path findLocation(Class<?> type) throws IOException {
        try {
            return Path.of(
                    type.getProtectionDomain().getCodeSource().getLocation().toURI());
        } catch (URISyntaxException e) {
            throw new IOException("cannot locate the code of " + type.getName(), e);
        }
    }
}
