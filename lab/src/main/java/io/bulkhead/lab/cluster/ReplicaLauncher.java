package io.bulkhead.lab.cluster;

import io.bulkhead.deployment.ControllerConfig;
import io.bulkhead.deployment.JvmOptions;
import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.lab.behavior.CompromisableMain;
import io.bulkhead.lab.process.JavaCommand;
import io.bulkhead.node.ControllerMain;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/**
 * Chooses the JVM of a replica, at its first start and at every restart.
 *
 * @param compromisableGroups the groups that run the lab's main class; all others run as in a deployment
 */
record ReplicaLauncher(Set<String> compromisableGroups, JvmSizing sizing) {
    JavaCommand createCommand(Layout.Replica replica, ProcessDirectory directory) throws IOException {
        JvmOptions options = directory.readConfig(ControllerConfig.class).selectJvmOptions();
        return new JavaCommand(
                sizing.getOptions(options),
                compromisableGroups.contains(replica.group()) ? CompromisableMain.class : ControllerMain.class,
                List.of(directory.path().toString()));
    }
}
