package io.bulkhead.cli.switchcheck;

import com.google.common.primitives.Longs;
import io.bulkhead.openflow.pipeline.LinkQueues;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Checks the socket buffers that the daemon has now, and those that it would get at its next start. */
record BufferCheck(Host host, List<Fault> faults) {
    private static final long MIN_RECEIVE_BYTES = 16 << 20;
    private static final long MIN_SEND_BYTES = 512 << 20;

    /** {@link #MIN_RECEIVE_BYTES} holds the burst of what flows may reserve of this line rate, in full-size frames. */
    private static final long RECEIVE_LINE_RATE_KBPS = 1_500_000;

    /** The kernel counts a socket's bytes in an int. */
    private static final long MAX_BYTES = Integer.MAX_VALUE / 2;

    /** A packet socket of the daemon: its interface, or * for the one that sends, and the sizes of its buffers. */
    private static final Pattern SOCKET =
            Pattern.compile("\\S+:(\\S+) +\\* +users:\\(\\(\"ovs-vswitchd\".*,rb(\\d+),t\\d+,tb(\\d+),");

    private static long computeReceiveBytes(long lineRateKbps) {
        return Longs.constrainToRange(
                MIN_RECEIVE_BYTES * lineRateKbps / RECEIVE_LINE_RATE_KBPS, MIN_RECEIVE_BYTES, MAX_BYTES);
    }

    /** One socket sends on all ports, and is charged for all their queues. This is one full queue of the fastest port. */
    private static long computeSendBytes(long lineRateKbps) {
        return Longs.constrainToRange(LinkQueues.computeBufferBytes(lineRateKbps), MIN_SEND_BYTES, MAX_BYTES);
    }

    /** {@code lineRateKbps} is that of the fastest of the {@code interfaces}. */
    void checkBuffers(List<String> interfaces, long lineRateKbps) throws IOException {
        long receiveBytes = computeReceiveBytes(lineRateKbps);
        long sendBytes = computeSendBytes(lineRateKbps);
        checkDefault("rmem_default", receiveBytes);
        checkDefault("wmem_default", sendBytes);
        List<String> smallSockets = new ArrayList<>();
        List<String> unseenInterfaces = new ArrayList<>(interfaces);
        Matcher socket =
                SOCKET.matcher(host.readText("ss", "--packet", "--all", "--memory", "--processes", "--oneline"));
        while (socket.find()) {
            if (socket.group(1).equals("*") && Long.parseLong(socket.group(3)) < sendBytes) {
                smallSockets.add("sending");
            } else if (unseenInterfaces.remove(socket.group(1)) && Long.parseLong(socket.group(2)) < receiveBytes) {
                smallSockets.add(socket.group(1));
            }
        }
        if (!smallSockets.isEmpty()) {
            faults.add(
                    new Fault(
                            "host",
                            "the daemon's socket buffers for " + String.join(", ", smallSockets)
                                    + " are too small, and drop permitted bursts",
                            "# A socket keeps its size. Set the defaults, drain the host's switches, and restart ovs-vswitchd."));
        }
        if (!unseenInterfaces.isEmpty()) {
            faults.add(new Fault(
                    "host",
                    "no socket of ovs-vswitchd was found for " + String.join(", ", unseenInterfaces),
                    "# Start the daemon, and run this check as root, in the daemon's network namespace."));
        }
    }

    private void checkDefault(String name, long minBytes) throws IOException {
        long actualBytes = Long.parseLong(
                host.readText("cat", "/proc/sys/net/core/" + name).strip());
        if (actualBytes < minBytes) {
            faults.add(new Fault(
                    "host",
                    "net.core." + name + "=" + actualBytes
                            + " gives the daemon's new sockets buffers that drop permitted bursts",
                    "sysctl -w net.core." + name + "=" + minBytes));
        }
    }
}
