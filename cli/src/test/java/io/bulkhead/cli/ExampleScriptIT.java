package io.bulkhead.cli;

import static io.bulkhead.cli.TestDeployment.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the example's ovs.sh on a machine of its own: new network, mount and PID namespaces. */
@Timeout(120)
@Tag("ovs")
class ExampleScriptIT {
    private static final Path EXAMPLE = Path.of("../examples/three-domains");

    private static final String PRELUDE = """
            set -e
            mount -t tmpfs tmpfs /run
            mount --bind /dev/null /etc/resolv.conf || true
            ip link add uplink up type veth peer name router
            ip link set router up
            ip address add 10.0.0.2/24 dev uplink
            print_state() { ip -4 -brief address; ip -4 route show table all; ip netns; ls /run | grep bulkhead || true; }
            """;

    @TempDir
    private static Path directory;

    @BeforeAll
    static void writeDeployment() throws Exception {
        assumeTrue(
                runInNamespaces(PRELUDE + "type ovs-vswitchd ethtool").exitCode() == 0, "needs root and Open vSwitch");
        runCommand(
                "init",
                EXAMPLE.resolve("network.json"),
                "--hosts",
                EXAMPLE.resolve("hosts.txt"),
                "--directory",
                directory.resolve("grid"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ip address add 192.0.2.77/24 dev uplink; ip route add default via 192.0.2.1",
                "ip address add 192.0.2.6/32 dev uplink",
                "ip route add default via 192.0.2.9 dev uplink onlink",
                "ip route add 192.0.0.0/16 via 10.0.0.1",
                "ip route add 192.0.2.10 via 10.0.0.1 table 7"
            })
    void refusesAddressesThatTheMachineUses(String setup) throws Exception {
        assertThat(runFailingUp(setup)).contains("already uses 192.0.2.0/28");
    }

    @Test
    void removesWhatItCreatedWhenAStepFails() throws Exception {
        assertThat(runFailingUp("ip link add bh-east type veth peer name other"))
                .contains("up failed");
    }

    @Test
    void secondUpChangesNothingAndDownRestoresTheMachine() throws Exception {
        TestDeployment.Result result = runInNamespaces(PRELUDE + """
                        ip route add default via 10.0.0.1
                        before=$(print_state)
                        "$script" up "$grid"
                        running=$(print_state)
                        ip route get 192.0.2.10 | grep bh-east
                        test "$(ip netns exec bulkhead-west tc qdisc show dev west-1.1 | grep -c bfifo)" = 5
                        if "$script" up "$grid"; then exit 1; fi
                        diff <(echo "$running") <(print_state)
                        "$script" down "$grid"
                        diff <(echo "$before") <(print_state)
                        """);

        assertThat(result.exitCode()).as(result.output()).isZero();
    }

    /** Checks that "up" fails after {@code setup} and leaves the machine as it was. Returns its output. */
    private static String runFailingUp(String setup) throws Exception {
        TestDeployment.Result result = runInNamespaces(PRELUDE + setup + """

                        before=$(print_state)
                        if "$script" up "$grid"; then echo "up succeeded"; exit 1; fi
                        diff <(echo "$before") <(print_state)
                        """);
        assertThat(result.exitCode()).as(result.output()).isZero();
        return result.output();
    }

    private static TestDeployment.Result runInNamespaces(String commands) throws Exception {
        return Namespaces.runCommands(
                commands,
                Map.of(
                        "script",
                        EXAMPLE.resolve("ovs.sh").toString(),
                        "grid",
                        directory.resolve("grid").toString()),
                directory);
    }
}
