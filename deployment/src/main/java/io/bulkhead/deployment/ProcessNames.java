package io.bulkhead.deployment;

import java.util.List;
import java.util.stream.IntStream;

/** The names of processes, which are also those of their directories and certificates. Numbers start at 1. */
public final class ProcessNames {
    public static final int REPLICA_COUNT = 3;

    private ProcessNames() {}

    public static String getReplicaName(String group, int number) {
        return "controller-" + group + "-" + number;
    }

    public static List<String> getReplicaNames(String group) {
        return IntStream.rangeClosed(1, REPLICA_COUNT)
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
}
