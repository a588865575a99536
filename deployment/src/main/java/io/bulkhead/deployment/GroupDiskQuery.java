package io.bulkhead.deployment;

import io.bulkhead.transport.Address;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Asks replicas, on their monitoring ports, what their disks have. */
public record GroupDiskQuery(Deployment deployment) {
    private static final int TIMEOUT_MS = 3_000;

    /**
     * Returns how many entries {@code replica} has beyond every peer that answers. Returns 0 if it does not answer, or if
     * it is ready, since its peers then have all that was acknowledged.
     */
    public long countUniqueEntries(String replica) throws IOException {
        ControllerStatus own = fetchStatus(replica);
        if (own == null || own.ready()) {
            return 0;
        }
        ControllerStatus.Entry latest = new ControllerStatus.Entry(0, 0);
        for (String peer : readConfig(replica).replicas().keySet()) {
            ControllerStatus status = peer.equals(replica) ? null : fetchStatus(peer);
            if (status != null && status.entry().compareTo(latest) > 0) {
                latest = status.entry();
            }
        }
        // A later term may have replaced entries, so its index need not be higher.
        return own.entry().compareTo(latest) > 0 ? Math.max(1, own.entry().index() - latest.index()) : 0;
    }

    /** Returns the statuses of those {@code replicas} that answer, by name. */
    Map<String, ControllerStatus> fetchStatuses(List<String> replicas) throws IOException {
        return ParallelCalls.callAll(replicas, this::fetchStatus);
    }

    private @Nullable ControllerStatus fetchStatus(String replica) throws IOException {
        return fetchStatus(readConfig(replica));
    }

    /** Returns null if the replica of {@code config} does not answer. */
    public static @Nullable ControllerStatus fetchStatus(ControllerConfig config) throws IOException {
        String replica = config.name();
        Address address = new Address(
                Objects.requireNonNull(config.replicas().get(replica)).host(),
                config.getListenAddress(Service.MONITORING).port());
        URLConnection connection =
                URI.create("http://" + address + "/status").toURL().openConnection(Proxy.NO_PROXY);
        connection.setConnectTimeout(TIMEOUT_MS);
        connection.setReadTimeout(TIMEOUT_MS);
        try (InputStream input = connection.getInputStream()) {
            ControllerStatus status = JsonFiles.MAPPER.readValue(input, ControllerStatus.class);
            return status.name().equals(replica) ? status : null;
        } catch (IOException e) {
            return null;
        }
    }

    private ControllerConfig readConfig(String replica) throws IOException {
        return deployment.getProcess(replica).readConfig(ControllerConfig.class);
    }
}
