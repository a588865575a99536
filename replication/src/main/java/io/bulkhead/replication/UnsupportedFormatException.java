package io.bulkhead.replication;

import java.io.IOException;

/** Data that is intact but was written by another release. Unlike corrupt data, it is never discarded. */
final class UnsupportedFormatException extends IOException {
    private static final long serialVersionUID = 1;

    private UnsupportedFormatException(String message) {
        super(message);
    }

    static void checkVersion(Object source, int version, int expectedVersion) throws UnsupportedFormatException {
        if (version != expectedVersion) {
            throw new UnsupportedFormatException(
                    source + " has format version " + version + ", but this release reads version " + expectedVersion);
        }
    }
}
