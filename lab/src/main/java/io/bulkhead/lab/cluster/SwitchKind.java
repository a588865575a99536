package io.bulkhead.lab.cluster;

import io.bulkhead.lab.dataplane.EmulatedNetwork;
import io.bulkhead.lab.dataplane.SoftwareNetwork;
import io.bulkhead.lab.dataplane.ovs.OvsNetwork;
import io.bulkhead.lab.process.Directories;
import io.bulkhead.model.network.Network;
import io.bulkhead.softswitch.core.SwitchLimits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** The switch implementation that a lab runs. The controllers do not know the difference. */
public enum SwitchKind {
    SOFTWARE,
    OVS;

    /** Throws if this machine or user cannot run such switches. */
    public void checkPrerequisites() throws IOException {
        Optional<String> missing = this == OVS ? OvsNetwork.findMissingPrerequisite() : Optional.empty();
        if (missing.isPresent()) {
            throw new IOException(missing.get());
        }
    }

    EmulatedNetwork startSwitches(LabDirectory directory, Layout layout, Network network, Share share)
            throws IOException {
        if (this == SOFTWARE) {
            share.startSwitchHosts(network);
            return new SoftwareNetwork(network, directory.getSwitchState(), layout.getFirstMachine());
        }
        if (!layout.slowdown().createSwitchLimits().equals(SwitchLimits.NONE)) {
            throw new IllegalArgumentException(
                    "--switch-changes-per-second and --counter-age-ms need --switch software");
        }
        Path stateDirectory = directory.getLabFile("ovs");
        Directories.deleteTree(stateDirectory);
        return OvsNetwork.start(directory.root(), network, stateDirectory);
    }
}
