package io.bulkhead.lab.dataplane.ovs;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * An unnamed network namespace. Only this process holds it, so the kernel deletes it, with its interfaces, however the
 * process ends.
 */
final class NetworkNamespace implements AutoCloseable {
    interface Task<T> {
        T call() throws IOException;
    }

    private static final Path THREAD_NAMESPACE = Path.of("/proc/thread-self/ns/net");

    private final int descriptor;

    private NetworkNamespace(int descriptor) {
        this.descriptor = descriptor;
    }

    /** Creates a namespace without IPv6, whose interfaces would otherwise send packets of their own. */
    static NetworkNamespace create() throws IOException {
        return callAndRestore(() -> {
            Libc.checkResult(Libc.unshare(Libc.CLONE_NEWNET), "create a network namespace (this needs root)");
            Path disableIpv6 = Path.of("/proc/sys/net/ipv6/conf/default/disable_ipv6");
            if (Files.exists(disableIpv6)) {
                Files.writeString(disableIpv6, "1");
            }
            return new NetworkNamespace(Libc.openPath(THREAD_NAMESPACE));
        });
    }

    /** Returns the argument for {@code nsenter --net} and {@code ip link ... netns}. */
    Path getPath() {
        return Libc.getDescriptorPath(descriptor);
    }

    /** Runs {@code task} with the calling thread inside. A socket stays in the namespace in which it was opened. */
    <T> T callInside(Task<T> task) throws IOException {
        return callAndRestore(() -> {
            enterNamespace(descriptor);
            return task.call();
        });
    }

    int getInterfaceIndex(String name) throws IOException {
        int index = callInside(() -> Libc.if_nametoindex(name));
        if (index == 0) {
            throw new IOException("interface " + name + " does not exist");
        }
        return index;
    }

    /** Returns a command that runs {@code command} inside. */
    List<String> wrapCommand(String... command) {
        List<String> wrapped = new ArrayList<>(List.of("nsenter", "--net=" + getPath()));
        wrapped.addAll(List.of(command));
        return wrapped;
    }

    @Override
    public void close() {
        Libc.close(descriptor);
    }

    private static <T> T callAndRestore(Task<T> task) throws IOException {
        int original = Libc.openPath(THREAD_NAMESPACE);
        try {
            return task.call();
        } finally {
            // Fails only if the thread could not leave either, for lack of privilege.
            Libc.setns(original, Libc.CLONE_NEWNET);
            Libc.close(original);
        }
    }

    private static void enterNamespace(int descriptor) throws IOException {
        Libc.checkResult(Libc.setns(descriptor, Libc.CLONE_NEWNET), "enter a network namespace");
    }
}
