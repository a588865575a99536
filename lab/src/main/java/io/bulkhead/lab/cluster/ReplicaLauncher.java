package io.bulkhead.lab.cluster;

import io.bulkhead.deployment.JvmOptions;
import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.lab.process.JavaCommand;
import io.bulkhead.model.network.Network;
import io.bulkhead.node.ControllerMain;
import java.util.List;

/** Chooses the JVM of a replica, at its first start and at every restart. */
@FunctionalInterface
public interface ReplicaLauncher {
    /** Runs every replica as a deployment does. */
    ReplicaLauncher PRODUCTION = (replica, directory) -> new JavaCommand(
            getJvmOptions(replica),
            ControllerMain.class,
            List.of(directory.path().toString()));

    JavaCommand createCommand(Layout.Replica replica, ProcessDirectory directory);

    static List<String> getJvmOptions(Layout.Replica replica) {
        return (replica.group().equals(Network.PARENT_GROUP) ? JvmOptions.PARENT : JvmOptions.DOMAIN).getOptions();
    }
}
