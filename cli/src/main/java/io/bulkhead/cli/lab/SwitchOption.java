package io.bulkhead.cli.lab;

import io.bulkhead.lab.cluster.SwitchKind;
import java.io.IOException;
import picocli.CommandLine.Option;

final class SwitchOption {
    @Option(
            names = "--switch",
            paramLabel = "KIND",
            description = "software (the default), or ovs for Open vSwitch with Linux hosts, which needs root.")
    private SwitchKind kind = SwitchKind.SOFTWARE;

    /** Fails before anything is started if the prerequisites are missing. */
    SwitchKind getCheckedKind() throws IOException {
        kind.checkPrerequisites();
        return kind;
    }
}
