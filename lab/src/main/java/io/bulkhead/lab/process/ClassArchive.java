package io.bulkhead.lab.process;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.bulkhead.lab.Progress;
import io.bulkhead.transport.PrivateFiles;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A class data sharing archive of the JDK's and the libraries' classes, which nearly halves the CPU time of a start.
 * The first lab records which classes its processes load, and the next one builds the archive in the user's cache.
 * Bulkhead's own classes are left out, so that the archive outlives a rebuild.
 */
public final class ClassArchive {
    private static final List<String> ENTRIES =
            List.of(System.getProperty("java.class.path").split(File.pathSeparator));
    private static final List<String> LIBRARIES =
            ENTRIES.stream().filter(ClassArchive::isLibrary).toList();

    /** The libraries come first, because an archive's class path must be a prefix of the JVM's. */
    static final String CLASS_PATH = String.join(
            File.pathSeparator,
            Stream.concat(LIBRARIES.stream(), ENTRIES.stream()).distinct().toList());

    private static final String LIST_SUFFIX = ".classlist";

    private final Path recordingDirectory;
    private final Path classList;
    private final Path archive;

    /** {@code recordingDirectory} holds each process's list of classes while there is no archive. */
    ClassArchive(Path recordingDirectory) {
        this.recordingDirectory = recordingDirectory;
        Path cache =
                Path.of(System.getenv().getOrDefault("XDG_CACHE_HOME", System.getProperty("user.home") + "/.cache"));
        String key = computeKey();
        classList = cache.resolve("bulkhead").resolve(key + LIST_SUFFIX);
        archive = classList.resolveSibling(key + ".jsa");
    }

    /** Builds the archive, if an earlier lab has recorded its classes and none has built it. */
    public void build(Progress progress) throws IOException {
        if (Files.exists(archive) || !Files.exists(classList)) {
            return;
        }
        progress.report("building " + archive + ", which makes this and later starts faster");
        Path output = Files.createTempFile(archive.getParent(), null, null);
        try {
            Process dump = new ProcessBuilder(
                            JavaCommand.JAVA,
                            "-Xshare:dump",
                            "-XX:SharedClassListFile=" + classList,
                            "-XX:SharedArchiveFile=" + output,
                            "-classpath",
                            String.join(File.pathSeparator, LIBRARIES))
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .start();
            if (dump.onExit().join().exitValue() == 0) {
                Files.move(output, archive, StandardCopyOption.ATOMIC_MOVE);
            } else {
                progress.report("cannot build the archive: java -Xshare:dump exited with " + dump.exitValue());
            }
        } finally {
            Files.deleteIfExists(output);
        }
    }

    /** Merges the processes' lists into the cache. Call it once every kind of process has started. */
    public void saveRecordings(Progress progress) {
        if (Files.exists(classList)) {
            return;
        }
        Set<String> classes = new LinkedHashSet<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(recordingDirectory, "*" + LIST_SUFFIX)) {
            for (Path file : files) {
                String content = Files.readString(file, StandardCharsets.ISO_8859_1);
                // The process may be in the middle of a line.
                content.substring(0, content.lastIndexOf('\n') + 1)
                        .lines()
                        .filter(line -> !line.startsWith("#") && !line.contains("io/bulkhead/"))
                        .forEach(line -> classes.add(line.replaceFirst(" id: .*", "")));
                Files.delete(file);
            }
            PrivateFiles.write(classList, (String.join("\n", classes) + "\n").getBytes(StandardCharsets.ISO_8859_1));
        } catch (IOException e) {
            progress.report(
                    "later starts will be as slow as this one, since " + classList + " cannot be written: " + e);
        }
    }

    JavaCommand addOptions(String processName, JavaCommand command) {
        List<String> options = new ArrayList<>(command.jvmOptions());
        if (Files.exists(archive)) {
            // Without relocation, the processes share the archive's pages.
            options.addAll(List.of(
                    "-XX:SharedArchiveFile=" + archive,
                    "-XX:+UnlockDiagnosticVMOptions",
                    "-XX:ArchiveRelocationMode=0"));
        } else if (!Files.exists(classList)) {
            options.add("-XX:DumpLoadedClassList=" + recordingDirectory.resolve(processName + LIST_SUFFIX));
        }
        return new JavaCommand(options, command.mainClass(), command.arguments());
    }

    private static boolean isLibrary(String entry) {
        return entry.endsWith(".jar") && !new File(entry).getName().startsWith("bulkhead-");
    }

    /** Covers all that the JVM checks before it accepts an archive. */
    private static String computeKey() {
        Hasher hasher = Hashing.sha256().newHasher().putUnencodedChars(JavaCommand.JAVA + Runtime.version());
        LIBRARIES.forEach(library -> hasher.putUnencodedChars(library).putLong(new File(library).lastModified()));
        return hasher.hash().toString().substring(0, 16);
    }
}
