package io.bulkhead.deployment;

import io.bulkhead.attestation.QuorumClient;
import io.bulkhead.transport.Identity;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The names of processes, which are also those of their directories and certificates. Numbers start at 1. */
public final class ProcessNames {
    private static final int RAFT_REPLICA_COUNT = 3;

    /** Stands for all gateways in a host list. */
    static final String GATEWAYS = "gateway";

    private static final Pattern REPLICA = Pattern.compile("controller-(.+)-\\d+");
    private static final Pattern GATEWAY = Pattern.compile("gateway-\\d+");

    private ProcessNames() {}

    public static String getReplicaName(String group, int number) {
        return "controller-" + group + "-" + number;
    }

    public static List<String> getReplicaNames(String group) {
        return IntStream.rangeClosed(
                        1, group.equals(Identity.PARENT_GROUP) ? QuorumClient.REPLICA_COUNT : RAFT_REPLICA_COUNT)
                .mapToObj(number -> getReplicaName(group, number))
                .toList();
    }

    public static String getGatewayName(int number) {
        return "gateway-" + number;
    }

    public static String getSwitchesName(String domain) {
        return "switches-" + domain;
    }

    public static String getAdministratorName(String group) {
        return "admin-" + group;
    }

    public static boolean isReplica(String name) {
        return REPLICA.matcher(name).matches();
    }

    public static boolean isGateway(String name) {
        return GATEWAY.matcher(name).matches();
    }

    /** Returns the group of a replica, {@link #GATEWAYS} for a gateway, and any other name unchanged. */
    static String getOwner(String name) {
        Matcher replica = REPLICA.matcher(name);
        if (replica.matches()) {
            return replica.group(1);
        }
        return isGateway(name) ? GATEWAYS : name;
    }
}
