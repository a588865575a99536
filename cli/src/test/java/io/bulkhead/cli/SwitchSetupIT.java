package io.bulkhead.cli;

import static io.bulkhead.cli.TestDeployment.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.deployment.SwitchesConfig;
import io.bulkhead.openflow.pipeline.LinkQueues;
import io.bulkhead.openflow.pipeline.Queues;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the setup of docs/switches.md, the example's script and {@code switch check} on Open vSwitch. */
@Timeout(180)
@Tag("ovs")
class SwitchSetupIT {
    private static final Path EXAMPLE = Path.of("../examples/three-domains").toAbsolutePath();

    /** One link and one endpoint, as the manual has them. */
    private static final String NETWORK = """
            {"domains": [{"id": "west"}],
             "switches": [{"id": "s1", "domain": "west", "datapath_id": 1}, {"id": "s2", "domain": "west"}],
             "links": [{"id": "l1", "a": "s1", "a_port": 1, "b": "s2", "latency_us": 1, "capacity_mbps": 100}],
             "endpoints": [{"id": "pmu", "switch": "s1", "port": 2, "ip": "10.1.0.2"}]}
            """;

    private static final String PRELUDE = """
            set -e
            mount -t tmpfs tmpfs /run
            mount --bind /dev/null /etc/resolv.conf || true
            """;

    /** Each port has a host behind it, and merges frames as a physical interface does. The switch has a management address. */
    private static final String SWITCH_HOST = PRELUDE + """
            export OVS_RUNDIR=/run OVS_LOGDIR=/run
            ovsdb-tool create /run/conf.db
            ovsdb-server /run/conf.db --remote=punix:db.sock --detach --pidfile -vconsole:off -vsyslog:off
            ovs-vswitchd --detach --pidfile -vconsole:off -vsyslog:off
            ip link set lo up
            ip address add 10.9.9.9/32 dev lo
            for number in 1 2; do
                ip netns add host$number
                ip link add eth$number address 02:00:00:00:09:0$number up type veth peer name eth0 netns host$number
                ethtool -K eth$number gro on
                ip -n host$number link set eth0 up
                ip -n host$number address add 10.1.0.$number/8 dev eth0
                ip netns exec host$number ethtool -K eth0 tx off >/dev/null
            done
            cd "$directory/single/switches-west"
            """;

    /** Counts segments at both ends, because TCP also retransmits those that are only late. The last may still be in flight. */
    private static final String MEASUREMENTS = """
            ovs-vsctl set Interface eth1 bfd:enable=false
            ovs-ofctl -O OpenFlow13 add-flow br0 in_port=1,actions=output:2
            ovs-ofctl -O OpenFlow13 add-flow br0 in_port=2,actions=output:1
            ip netns exec host1 socat -u TCP-LISTEN:5000 /dev/null &
            for _ in $(seq 20); do head -c 8000 /dev/zero; sleep 0.05; done |
                timeout 10 ip netns exec host2 socat -u - TCP:10.1.0.1:5000,retry=20,interval=0.1 || true
            read_counter() { ip netns exec $1 nstat -saz $2 | awk 'END {print $2}'; }
            for _ in $(seq 30); do
                received_count=$(($(read_counter host1 TcpInSegs) + $(read_counter host2 TcpInSegs)))
                sent_count=$(($(read_counter host2 TcpOutSegs) + $(read_counter host2 TcpRetransSegs) + $(read_counter host1 IpOutRequests)))
                [ $received_count = $sent_count ] && break
                sleep 0.1
            done
            echo "lost_segments=$((sent_count - received_count))"
            timeout 2 socat -u UDP-RECV:6000 - >/run/received &
            sleep 0.5
            for number in 1 2; do
                ip -n host$number neighbour add 10.9.9.9 lladdr 02:00:00:00:09:0$number dev eth0
                echo unicast | ip netns exec host$number socat -u - UDP:10.9.9.9:6000
                echo broadcast | ip netns exec host$number socat -u - UDP-DATAGRAM:255.255.255.255:6000,broadcast,so-bindtodevice=eth0
            done
            wait $! || true
            echo "stack_datagrams=$(wc -l </run/received) addresses=$(ip -oneline address show | grep -c ' eth[12] ')"
            """;

    private static final String CHECK = "bulkhead switch check . --network ../network.json";

    // Among the manual's blocks of commands. That of the unit needs systemd.
    private static final int PORT_SCRIPT_INDEX = 0;
    private static final int UNIT_INDEX = 1;
    private static final int DATABASE_COMMANDS_INDEX = 2;

    @TempDir
    private static Path directory;

    @BeforeAll
    static void writeDeployments() throws Exception {
        assumeTrue(
                run(PRELUDE + "type ovs-vswitchd ethtool socat").exitCode() == 0, "needs root, Open vSwitch and socat");
        runCommand(
                "init",
                Files.writeString(directory.resolve("network.json"), NETWORK),
                "--directory",
                directory.resolve("single"));
        runCommand(
                "init",
                EXAMPLE.resolve("network.json"),
                "--hosts",
                EXAMPLE.resolve("hosts.txt"),
                "--directory",
                directory.resolve("grid"));
    }

    @Test
    void documentedSetupLosesNoTcpSegmentAndExposesNoIpStack() throws Exception {
        assertThat(runSuccessfully(SWITCH_HOST + readRecipe() + MEASUREMENTS))
                .contains("lost_segments=0\n", "stack_datagrams=0 addresses=0\n");
    }

    /** Shows that the measurements find both faults. An XDP program would also turn the offload off. */
    @Test
    void setupWithoutOffloadAndFilterCommandsHasBothFaults() throws Exception {
        String recipe = readRecipe().replaceAll("(?m)^ *(ethtool|ip .* xdpgeneric|tc filter add dev \\$port) .*\n", "");

        assertThat(runSuccessfully(SWITCH_HOST + recipe + MEASUREMENTS))
                .containsPattern("lost_segments=[1-9]")
                .containsPattern("stack_datagrams=[1-9]");
    }

    /** The daemon is stopped while the frames arrive, so that it reads them in one batch. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oversizedFrameDropsLaterFramesOnlyWithoutTheFilter(boolean hasFilter) throws Exception {
        String recipe = hasFilter ? readRecipe() : readRecipe().replaceAll("(?m)^.*xdpgeneric.*\n", "");

        assertThat(runSuccessfully(SWITCH_HOST + recipe + """
                ovs-vsctl set Interface eth1 bfd:enable=false mtu_request=1500
                ovs-ofctl -O OpenFlow13 add-flow br0 in_port=1,actions=output:2
                ovs-ofctl -O OpenFlow13 add-flow br0 in_port=2,actions=output:1
                ip -n host2 link set eth0 mtu 1504
                ip netns exec host2 ping -c 1 -w 30 10.1.0.1
                count_requests() { ip netns exec host1 nstat -saz IcmpInEchos | awk 'END {print $2}'; }
                first_count=$(count_requests)
                kill -STOP $(cat /run/ovs-vswitchd.pid)
                for packet_bytes in 1504 1500; do
                    ip netns exec host2 ping -c 1 -W 0.01 -s $((packet_bytes - 28)) 10.1.0.1 || true
                done
                kill -CONT $(cat /run/ovs-vswitchd.pid)
                ip netns exec host1 ping -c 1 -w 30 10.1.0.2
                echo "delivered_count=$(($(count_requests) - first_count))"
                """)).contains("delivered_count=" + (hasFilter ? 1 : 0));
    }

    /** While the first table is empty, a datagram to another port would leave a cache entry that overlaps those of all 40. */
    @Test
    void cacheDropsNothingAfterAnEntryReturns() throws Exception {
        String startCommand = readCommands(UNIT_INDEX).replaceAll("(?s).*ExecStartPost=-([^\n]*\n).*", "$1");

        assertThat(runSuccessfully(SWITCH_HOST + readRecipe() + startCommand + """
                ovs-vsctl set Interface eth1 bfd:enable=false -- set Open_vSwitch . other_config:max-idle=120000
                ip -n host1 link set eth0 address 02:00:00:00:00:01
                ip -n host2 neighbour add 10.1.0.1 lladdr 02:00:00:00:00:01 dev eth0
                change_table() { ovs-ofctl -O OpenFlow13 "$@"; ovs-appctl revalidator/wait; ovs-appctl revalidator/wait; }
                send_datagrams() { ip netns exec host2 bash -c 'for port in $(seq $0 $1); do echo >/dev/udp/10.1.0.1/$port; done' $1 $2; }
                wait_for_count() {
                    for _ in $(seq 100); do
                        count=$(ip netns exec host1 nstat -saz UdpNoPorts | awk 'END {print $2}')
                        [ $count = $1 ] && break
                        sleep 0.1
                    done
                }
                seq -f 'table=1,udp,udp_dst=%g,actions=output:1' 1001 1040 | ovs-ofctl -O OpenFlow13 add-flows br0 -
                change_table add-flow br0 in_port=2,actions=goto_table:1
                send_datagrams 1001 1040
                wait_for_count 40
                change_table del-flows br0 table=0
                send_datagrams 2000 2000
                ovs-appctl revalidator/wait
                change_table add-flow br0 in_port=2,actions=goto_table:1
                send_datagrams 1001 1040
                wait_for_count 80
                echo "delivered_count=$count"
                """))
                .contains("delivered_count=80");
    }

    @Test
    void checkComparesLinksWithTheHostMtu() throws Exception {
        assertThat(runSuccessfully(SWITCH_HOST + readRecipe() + """
                sed '0,/{/s//{"host_mtu": 9000,/' ../network.json >/run/jumbo.json
                bulkhead switch check . --network /run/jumbo.json || true
                """))
                .contains("its MTU of 1600 drops labelled packets of 9000 bytes", "above an MTU of 9000");
    }

    @Test
    void checkAcceptsTheDocumentedSetup() throws Exception {
        assertOnlyBufferFaults(runSuccessfully(SWITCH_HOST + readRecipe() + CHECK + " || true"), "br0");
    }

    /** A reboot keeps only the database. A restart of the daemon runs the script on ports that have their settings. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void portScriptRestoresTheSetupBeforeTheDaemonStarts(boolean isReboot) throws Exception {
        String newPorts = """
                for number in 1 2; do
                    ip link delete eth$number
                    ip link add eth$number type veth peer name eth0 netns host$number
                    ethtool -K eth$number gro on
                done
                """;
        String output = runSuccessfully(SWITCH_HOST + readRecipe() + """
                ovs-appctl exit
                while [ -e /run/ovs-vswitchd.pid ]; do sleep 0.05; done
                """ + (isReboot ? newPorts : "")
                + readCommands(PORT_SCRIPT_INDEX) + """
                ovs-vswitchd --detach --pidfile -vconsole:off -vsyslog:off
                """ + CHECK + " || true");

        assertOnlyBufferFaults(output, "br0");
    }

    @Test
    void checkAcceptsTheExample() throws Exception {
        String output = runSuccessfully(PRELUDE + """
                "$example/ovs.sh" up "$directory/grid"
                export OVS_RUNDIR=/run/bulkhead-example/west
                cd "$directory/grid/switches-west"
                ip netns exec bulkhead-west bash -c '%s' || true
                """.formatted(CHECK));

        assertOnlyBufferFaults(output, "west-1, west-2");
    }

    @Test
    void checkNamesEachFaultOfADefaultBridgeAndItsRemediesCorrectThem() throws Exception {
        List<String> outputs = checkAndApplyRemedies("""
                ovs-vsctl add-br br0 -- set Bridge br0 datapath_type=netdev other_config:datapath-id=0000000000000001 \
                    protocols=OpenFlow10 rstp_enable=true
                ovs-vsctl add-port br0 eth1 -- add-port br0 eth2 -- set Interface eth2 bfd:enable=true ofport_request=2
                """);

        assertThat(outputs.get(0))
                .contains(
                        "host: Open vSwitch does not use the credentials",
                        "bridge br0: fail_mode is not secure",
                        "bridge br0: rstp_enable is not false",
                        "bridge br0: protocols lacks OpenFlow13",
                        "bridge br0: in-band control is on",
                        "bridge br0: its controllers are []",
                        "port 1 (eth1, link l1): its number is not configured",
                        "port 1 (eth1, link l1): BFD is off",
                        "port 1 (eth1, link l1): its MTU of 1500",
                        "port 1 (eth1, link l1): its QoS is not linux-noop",
                        "port 1 (eth1, link l1): it has no priority queues",
                        "port 1 (eth1, link l1): its frames also reach the host's own IP stack",
                        "port 2 (eth2, endpoint pmu): generic-receive-offload merges",
                        "port 2 (eth2, endpoint pmu): BFD is on",
                        "port 2 (eth2, endpoint pmu): no filter selects its queues",
                        "port 2 (eth2, endpoint pmu): no filter drops its frames above an MTU of 1500");
        assertOnlyBufferFaults(outputs.get(1), "br0");
    }

    /** The check omits the queues of a virtual access port. */
    @Test
    void accessQueuesAreThoseThatTheCheckRequires() throws Exception {
        LinkQueues.Buffer buffer = LinkQueues.createAccessBuffer(100_000, 1500);

        String output = runSuccessfully(SWITCH_HOST + readRecipe() + "tc -json qdisc show dev eth2\n");

        String qdisc = "\"kind\":\"%s\"[^{]*\\{\"limit\":%d}".formatted(buffer.kind(), buffer.limit());
        assertThat(Pattern.compile(qdisc).matcher(output).results()).hasSize(Queues.COUNT);
    }

    @Test
    void checkNamesSettingsThatHaveDrifted() throws Exception {
        List<String> outputs = checkAndApplyRemedies(readRecipe() + """
                ovs-vsctl remove Interface eth1 bfd min_rx -- set Interface eth2 ingress_policing_rate=1000
                ovs-vsctl set Controller $controller controller_queue_size=100 controller_rate_limit=100
                ovs-vsctl set Interface eth2 mtu_request=1400
                ip address add 10.7.0.1/24 dev eth2
                tc class change dev eth1 parent 1: classid 1:1 htb rate 10mbit
                tc class change dev eth1 parent 10: classid 10:2 htb prio 4 rate 1tbit quantum 1600
                tc qdisc replace dev eth1 parent 10:3 bfifo limit 100000
                tc filter del dev eth1 parent 10: prio 1 handle 800::802 u32
                """);

        assertThat(outputs.get(0))
                .contains(
                        "controller_queue_size or inactivity_probe",
                        "a controller_rate_limit drops probes",
                        "BFD waits longer",
                        "ingress policing",
                        "its MTU of 1400 is below host_mtu=1500",
                        "it has the addresses [10.7.0.1]",
                        "its shaper's rate is not capacity_mbps=100",
                        "queue 1 is not served in strict priority",
                        "queue 2 holds less than 68750000 bytes",
                        "no filter selects queue 3");
        assertOnlyBufferFaults(outputs.get(1), "br0");
    }

    @Test
    void checkNamesAMissingPortAndAnUnknownDatapathId() throws Exception {
        TestDeployment.Result result = run(SWITCH_HOST + readRecipe()
                + "ovs-vsctl del-port eth2 -- add-br br1 -- set Bridge br1 datapath_type=netdev\n" + CHECK);

        assertThat(result.exitCode()).isOne();
        assertThat(result.output())
                .contains("bridge br0, port 2 (endpoint pmu): no working interface")
                .containsPattern("bridge br1: datapath_id=\\w+ is no switch of domain west");
    }

    /** Returns the check's output before and after its remedies, without those that would change the real machine. */
    private static List<String> checkAndApplyRemedies(String setup) throws Exception {
        return Splitter.on("REMEDIED").splitToList(runSuccessfully(SWITCH_HOST + setup + """
                if %1$s >/run/faults; then exit 1; fi
                cat /run/faults
                grep '^    ' /run/faults | grep -v net.core | bash -e
                echo REMEDIED
                %1$s || true
                """.formatted(CHECK)));
    }

    /** The buffers' defaults belong to the real machine, which a test must not change. */
    private static void assertOnlyBufferFaults(String output, String bridges) {
        assertThat(output).contains("Checked " + bridges + ".");
        assertThat(output.lines().filter(line -> line.startsWith("host:") || line.startsWith("bridge ")))
                .allMatch(line -> line.contains("drop permitted bursts") && line.startsWith("host:"));
    }

    private static String readRecipe() throws IOException {
        return readCommands(PORT_SCRIPT_INDEX) + readCommands(DATABASE_COMMANDS_INDEX);
    }

    private static String readCommands(int blockIndex) throws IOException {
        String controllers = new ProcessDirectory(directory.resolve("single/switches-west"))
                .readConfig(SwitchesConfig.class).controllers().stream()
                        .map(address -> "ssl:" + address)
                        .collect(Collectors.joining(" "));
        return Pattern.compile("(?s)```sh\n(.*?)```")
                .matcher(Files.readString(Path.of("../docs/switches.md")))
                .results()
                .toList()
                .get(blockIndex)
                .group(1)
                .replaceAll("(?m)^.*net\\.core\\..*\n", "")
                .replace("2>/dev/null", "2>/dev/null || true")
                .replace("ssl:HOST1:PORT ssl:HOST2:PORT ssl:HOST3:PORT", controllers);
    }

    private static String runSuccessfully(String commands) throws Exception {
        TestDeployment.Result result = run(commands);
        assertThat(result.exitCode()).as(result.output()).isZero();
        return result.output();
    }

    private static TestDeployment.Result run(String commands) throws Exception {
        return Namespaces.runCommands(
                commands,
                Map.of(
                        "example", EXAMPLE.toString(),
                        "directory", directory.toString()),
                directory);
    }
}
