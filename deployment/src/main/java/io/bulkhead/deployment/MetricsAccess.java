package io.bulkhead.deployment;

import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.SocketException;

/** Metrics need no token, and show names, load and alarms. So by default only the process's own machine may read them. */
public final class MetricsAccess {
    public static final String REFUSAL =
            "only this machine may read the metrics, unless public_metrics is true in the process's config.json";

    private MetricsAccess() {}

    /** A client on this machine that dials one of its addresses has that address, or the primary one of its subnet. */
    public static boolean isLocal(InetAddress client, InetAddress server) {
        try {
            return client.isLoopbackAddress()
                    || client.equals(server)
                    || NetworkInterface.getByInetAddress(client) != null;
        } catch (SocketException e) {
            return false;
        }
    }
}
