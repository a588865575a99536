package io.bulkhead.lab.dataplane.ovs;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import com.sun.jna.Pointer;
import java.io.IOException;
import java.nio.file.Path;

/** The 64-bit Linux system calls that the JDK lacks: network namespaces and packet sockets. */
final class Libc {
    static final int CLONE_NEWNET = 0x40000000;
    static final int CLOSE_ON_EXEC = 0x80000;

    static {
        Native.register(Platform.C_LIBRARY_NAME);
    }

    private Libc() {}

    /** Opens a file or directory for reading. */
    static int openPath(Path path) throws IOException {
        return checkResult(open(path.toString(), CLOSE_ON_EXEC), "open " + path);
    }

    /** Returns a path by which any process of this user reaches the open file. */
    static Path getDescriptorPath(int descriptor) {
        return Path.of("/proc/" + ProcessHandle.current().pid() + "/fd/" + descriptor);
    }

    static int checkResult(int result, String operation) throws IOException {
        if (result < 0) {
            throw new IOException("cannot " + operation + ": " + strerror(Native.getLastError()));
        }
        return result;
    }

    static native int open(String path, int flags);

    static native int close(int descriptor);

    static native int unshare(int flags);

    static native int setns(int descriptor, int type);

    static native int socket(int domain, int type, int protocol);

    static native int setsockopt(int descriptor, int level, int option, byte[] value, int length);

    static native int getsockopt(int descriptor, int level, int option, int[] value, int[] length);

    static native long sendto(int descriptor, byte[] data, long length, int flags, byte[] address, int addressLength);

    static native long recvfrom(int descriptor, Pointer data, long length, int flags, Pointer address, Pointer size);

    static native int if_nametoindex(String name);

    /** Older C libraries have no wrapper for {@code pidfd_open} or {@code pidfd_getfd}. */
    static native int syscall(long number, long first, long second, long third);

    private static native String strerror(int errorNumber);
}
