package io.bulkhead.cli;

import static io.bulkhead.cli.TestDeployment.runCommand;
import static io.bulkhead.cli.TestDeployment.tryCommand;
import static io.bulkhead.cli.TestDeployment.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.bulkhead.cli.TestDeployment.Result;
import io.bulkhead.lab.dataplane.ovs.OvsNetwork;
import io.bulkhead.model.FlowFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs examples/substations on Open vSwitch, with stock programs on Linux hosts that have only an address and a default gateway. */
@Timeout(900)
@Tag("ovs")
class SubstationExampleIT {
    private static final Path EXAMPLE = Path.of("../examples/substations");
    private static final String SCADA = "control-lan@10.9.1.10";
    private static final String ENGINEERING = "control-lan@10.9.1.30";
    private static final String PMU = "north-lan@10.1.1.20";
    private static final List<String> PDCS = List.of("control-lan@10.9.1.20", "south-lan@10.2.1.20");
    private static final List<String> RTUS = List.of("north-lan@10.1.1.10", "south-lan@10.2.1.10");

    /** VLAN 10 with priority 4, APPID 1, and a PDU with one Boolean. */
    private static final String GOOSE_FRAME = "010ccd010001" + "02000a01011e" + "8100800a" + "88b8" + "0001003f00000000"
            + "6135" + "800474726970" + "810207d0" + "82026473" + "83026964" + "84080000000000000000" + "850101"
            + "860100" + "870100" + "880101" + "890100" + "8a0101" + "ab03830101";

    private final List<Process> processes = new ArrayList<>();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path root;

    private Path lab;

    @BeforeEach
    void startLab() {
        Optional<String> missingPrerequisite = OvsNetwork.findMissingPrerequisite();
        assumeTrue(missingPrerequisite.isEmpty(), () -> "Skipped: " + missingPrerequisite.orElseThrow());
        for (String program : List.of("ping", "ssh", "dropbear", "socat", "tshark")) {
            assumeTrue(OvsNetwork.isOnPath(program), "Skipped: " + program + " is not installed");
        }
        lab = root.resolve("lab");
        runCommand("lab", "up", EXAMPLE, "--directory", lab, "--switch", "ovs");
    }

    @AfterEach
    void stopLab() {
        processes.forEach(process -> Stream.concat(process.descendants(), Stream.of(process.toHandle()))
                .forEach(ProcessHandle::destroyForcibly));
        if (lab != null) {
            tryCommand("lab", "down", "--directory", lab);
        }
    }

    @Test
    void carriesEveryProtocolAfterACutAndWithoutControllers() throws Exception {
        Path exported = root.resolve("exported.csv");
        runClient("flow", "export", exported);
        assertThat(FlowFiles.readFlows(exported)).hasSameElementsAs(FlowFiles.readFlows(EXAMPLE.resolve("flows.csv")));
        startServers();
        checkEveryProtocol(2);
        checkDefaultDeny();
        checkCommandLine();

        runCommand("lab", "fault", "cut", "--links", "north-centre", "--directory", lab);
        waitUntil("the flows avoid the cut link", () -> {
            String flows = runClient("flow", "list", "--json");
            return !flows.contains("north-centre") && !flows.contains("\"pending\"");
        });
        checkEveryProtocol(1);

        for (String group : List.of("parent", "north", "south", "centre")) {
            runCommand("lab", "fault", "kill", "--controller", group, "--replica", "all", "--directory", lab);
        }
        for (String host :
                Stream.concat(RTUS.stream(), Stream.of(SCADA, ENGINEERING)).toList()) {
            runOnHost(host, "ip neighbour flush all");
        }
        checkEveryProtocol(1);
    }

    private void startServers() throws Exception {
        Path home = Files.createDirectories(root.resolve("home/.ssh")).getParent();
        runOnHost(
                ENGINEERING,
                "ssh-keygen -q -t ed25519 -N '' -f key && cp key.pub home/.ssh/authorized_keys && chmod -R go= home");
        runOnHost(ENGINEERING, "dropbearkey -t ed25519 -f host-key");
        for (String rtu : RTUS) {
            // The server's own mount namespace keeps the key out of the real home directory.
            startOnHost(
                    rtu,
                    "exec unshare --mount sh -c 'mount --bind " + home
                            + " ~root && exec dropbear -F -E -s -r host-key -P /dev/null'");
            startOnHost(rtu, "exec " + getPeerCommand());
            waitUntil(
                    "the servers listen",
                    () -> runOnHost(rtu, "ss -Htln").lines().count() >= 2
                            && runOnHost(rtu, "ss -Htln sport 2404").contains("2404"));
        }
    }

    private void checkEveryProtocol(int gooseCopyCount) throws Exception {
        for (String rtu : RTUS) {
            String address = rtu.substring(rtu.indexOf('@') + 1);
            // The large requests and replies are fragmented.
            runOnHost(ENGINEERING, "ping -c 3 -i 0.2 -w 60 " + address + " && ping -c 1 -w 60 -s 4000 " + address);
            assertThat(runOnHost(ENGINEERING, getSshCommand(address, 60) + " head -c 50000 /dev/zero | wc -c"))
                    .isEqualToIgnoringWhitespace("50000");
            assertThat(runOnHost(SCADA, getPeerCommand() + " " + address)).contains(Iec104Peer.POINT_COUNT + " points");
        }
        checkPhasors();
        checkGoose(gooseCopyCount);
    }

    private void checkPhasors() throws Exception {
        List<Path> outputs = new ArrayList<>();
        int firstReceiverIndex = processes.size();
        for (String pdc : PDCS) {
            outputs.add(startOnHost(pdc, "exec socat -u UDP4-RECV:4713,ip-add-membership=239.1.1.1:eth0 STDOUT"));
            waitUntil(
                    "the PDC has joined",
                    () -> runOnHost(pdc, "ip maddress; ss -Huln").matches("(?s).*239.1.1.1.*4713.*"));
        }
        List<Process> receivers = List.copyOf(processes.subList(firstReceiverIndex, processes.size()));
        runOnHost(
                PMU,
                "for number in $(seq 50); do echo $number | socat -u STDIN UDP4-SENDTO:239.1.1.1:4713; sleep 0.02; done");
        for (Path output : outputs) {
            waitUntil(
                    "the PDC has every phasor", () -> Files.readAllLines(output).size() == 50);
        }
        for (Process receiver : receivers) {
            receiver.destroyForcibly().waitFor();
        }
    }

    private void checkGoose(int copyCount) throws Exception {
        Files.write(root.resolve("goose.bin"), HexFormat.of().parseHex(GOOSE_FRAME));
        Path log = startOnHost(
                "south-lan",
                "exec tshark -i eth0 -f 'ether dst 01:0c:cd:01:00:01' -c " + 5 * copyCount
                        + " -F pcap -w - >goose.pcap");
        Process capture = processes.get(processes.size() - 1);
        waitUntil("the capture has started", () -> Files.readString(log).contains("Capture started"));

        runOnHost("north-lan", "for number in $(seq 5); do socat -u OPEN:goose.bin INTERFACE:eth0; done");

        waitUntil("the capture has every copy", () -> !capture.isAlive());
        assertThat(HexFormat.of()
                        .formatHex(Files.readAllBytes(root.resolve("goose.pcap")))
                        .split(GOOSE_FRAME, -1))
                .hasSize(5 * copyCount + 1);
        assertThat(
                        runOnHost(
                                "south-lan",
                                "tshark -r - -Y 'goose && !_ws.malformed' -T fields -e vlan.id -e vlan.priority -e goose.gocbRef <goose.pcap"))
                .contains("10\t4\ttrip");
    }

    private void checkDefaultDeny() throws Exception {
        assertThat(tryOnHost(SCADA, getSshCommand("10.1.1.10", 3) + " true").output())
                .contains("timed out");
        assertThat(tryOnHost(PMU, "ping -c 1 -w 2 10.2.1.10").exitCode()).isOne();
    }

    private void checkCommandLine() throws Exception {
        String options =
                "--source north-lan --destination south-lan --bandwidth-kbps 1000 --max-latency-us 9000 --bidirectional";
        assertThat(runClient((Object[])
                        ("flow put tunnel --protocol any --source-prefix 10.1.1.16/28 " + options).split(" ")))
                .contains("any from 10.1.1.16/28");
        runOnHost(PMU, "ping -c 1 -w 60 10.2.1.10");

        Result overlap = tryClient((Object[]) ("flow put esp --protocol 50 " + options).split(" "));
        assertThat(overlap.output())
                .contains("protocol '50'", "flow tunnel (any from 10.1.1.16/28) has some of the same packets");
        assertThat(tryClient((Object[])
                                ("flow put far --protocol icmp --source-prefix 10.3.0.0/16 " + options).split(" "))
                        .output())
                .contains("source_prefix '10.3.0.0/16'", "must be within 10.1.1.0/24 of endpoint north-lan");
        runClient("flow", "delete", "tunnel");
    }

    private static String getSshCommand(String address, int timeoutSeconds) {
        return "ssh -F none -i key -o BatchMode=yes -o LogLevel=ERROR -o StrictHostKeyChecking=no -o UserKnownHostsFile=/dev/null"
                + " -o ConnectTimeout=" + timeoutSeconds + " root@" + address;
    }

    private static String getPeerCommand() {
        return Path.of(System.getProperty("java.home"), "bin", "java") + " -Xmx64m " + Iec104Peer.class.getName();
    }

    private String runClient(Object... arguments) {
        Result result = tryClient(arguments);
        assertThat(result.exitCode()).as(result.output()).isZero();
        return result.output();
    }

    private Result tryClient(Object... arguments) {
        return tryCommand(Stream.concat(Stream.of(arguments), Stream.of("--client", lab.resolve("client.json")))
                .toArray());
    }

    private String runOnHost(String host, String command) throws IOException, InterruptedException {
        Result result = tryOnHost(host, command);
        assertThat(result.exitCode())
                .as("%s on %s: %s", command, host, result.output())
                .isZero();
        return result.output();
    }

    private Result tryOnHost(String host, String command) throws IOException, InterruptedException {
        Path output = startOnHost(host, command);
        return new Result(processes.remove(processes.size() - 1).waitFor(), Files.readString(output, UTF_8));
    }

    /** Returns the file that gets the command's output. */
    private Path startOnHost(String host, String command) throws IOException {
        Path output = Files.createTempFile(root, "output", ".txt");
        ProcessBuilder builder = new ProcessBuilder(
                        "nsenter", "--net=" + lab.resolve("lab/ovs/hosts/" + host), "bash", "-c", command)
                .directory(root.toFile())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile());
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        processes.add(builder.start());
        return output;
    }
}
