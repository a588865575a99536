package io.bulkhead.lab.dataplane;

import io.bulkhead.lab.clock.OffsetFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The clock of all evidence. {@link System#nanoTime} reads CLOCK_MONOTONIC, which the processes of one machine share.
 * A switch host on another machine adds the offset in the {@link OffsetFile} that {@link #OFFSET_FILE_PROPERTY} names.
 * Its time may then step back by the change of that offset; a fabric's time never does.
 */
public final class LabClock {
    static final String OFFSET_FILE_PROPERTY = "bulkhead.lab.clockOffsetFile";

    private static final @Nullable OffsetFile OFFSET = openOffsetFile();

    private LabClock() {}

    public static long getTimeNs() {
        return OFFSET == null ? System.nanoTime() : System.nanoTime() + OFFSET.getOffsetNs();
    }

    /** Returns the {@code t_us} of the evidence files for {@code timeNs}. */
    public static long toEvidenceTimeUs(long timeNs, long timeZeroNs) {
        return Math.floorDiv(timeNs - timeZeroNs, 1000);
    }

    private static @Nullable OffsetFile openOffsetFile() {
        String file = System.getProperty(OFFSET_FILE_PROPERTY);
        try {
            return file == null ? null : new OffsetFile(Path.of(file));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
