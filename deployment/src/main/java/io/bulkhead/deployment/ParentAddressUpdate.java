package io.bulkhead.deployment;

import io.bulkhead.transport.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;

/** Gives an external domain's replicas the addresses to which the replicas of its parent have moved. */
public record ParentAddressUpdate(Deployment deployment, DomainBoundary boundary) {
    /** Returns the configurations that change. An address that the operator has edited, as for a NAT, stays until its replica moves. */
    public List<ControllerConfig> planConfigs() throws IOException {
        List<ControllerConfig> changed = new ArrayList<>();
        for (String name : ProcessNames.getReplicaNames(boundary.domain())) {
            ControllerConfig config = deployment.getProcess(name).readConfig(ControllerConfig.class);
            List<Address> parents = mergeAddresses(config.parents());
            if (!parents.equals(config.parents())) {
                changed.add(new ControllerConfig(
                        config.name(),
                        config.group(),
                        config.listen(),
                        config.replicas(),
                        config.parentGroup(),
                        parents,
                        config.sharesInterior(),
                        config.publicMetrics(),
                        config.site()));
            }
        }
        return changed;
    }

    public void writeConfigs() throws IOException {
        for (ControllerConfig config : planConfigs()) {
            deployment.getProcess(config.name()).writeConfig(config);
        }
        JsonFiles.write(deployment.getOwnBoundaryFile(), boundary);
    }

    private List<Address> mergeAddresses(List<Address> configured) throws IOException {
        // Releases before 0.4.0 kept no copy.
        List<Address> applied = Files.exists(deployment.getOwnBoundaryFile())
                ? JsonFiles.read(deployment.getOwnBoundaryFile(), DomainBoundary.class)
                        .parents()
                : configured;
        List<Address> merged = new ArrayList<>(boundary.parents());
        for (int index = 0; index < Math.min(merged.size(), configured.size()); index++) {
            if (applied.indexOf(merged.get(index)) == index) {
                merged.set(index, configured.get(index));
            }
        }
        return merged;
    }
}
