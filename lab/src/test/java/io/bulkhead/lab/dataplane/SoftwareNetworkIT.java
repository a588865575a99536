package io.bulkhead.lab.dataplane;

import static io.bulkhead.lab.dataplane.SquareNetwork.NETWORK;
import static io.bulkhead.lab.dataplane.SquareNetwork.SWITCH_IDS;
import static io.bulkhead.lab.dataplane.SquareNetwork.createDeletion;
import static io.bulkhead.lab.dataplane.SquareNetwork.createEntry;
import static io.bulkhead.lab.dataplane.SquareNetwork.createFlow;
import static io.bulkhead.softswitch.pipeline.Messages.FACTORY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.bulkhead.deployment.Deployment;
import io.bulkhead.deployment.Hierarchy;
import io.bulkhead.lab.dataplane.EmulatedNetwork.Elements;
import io.bulkhead.lab.dataplane.EmulatedNetwork.TransitPolicy;
import io.bulkhead.lab.evidence.Evidence;
import io.bulkhead.lab.evidence.EvidenceFiles;
import io.bulkhead.lab.evidence.PacketRecord;
import io.bulkhead.lab.evidence.PacketRecord.Outcome;
import io.bulkhead.model.network.Inventories;
import io.bulkhead.softswitch.core.SwitchLimits;
import io.bulkhead.softswitch.host.HostLayout;
import io.bulkhead.transport.Address;
import io.bulkhead.transport.PortAllocator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.projectfloodlight.openflow.protocol.OFPacketIn;
import org.projectfloodlight.openflow.protocol.OFPortState;
import org.projectfloodlight.openflow.protocol.OFPortStatus;
import org.projectfloodlight.openflow.types.OFBufferId;
import org.projectfloodlight.openflow.types.OFPort;

/** Two host processes of two threads each, so that every link of the ring is a UDP tunnel. */
@Timeout(120)
final class SoftwareNetworkIT {
    private static final List<String> OVER_B = List.of("ab", "bc");
    private static final List<String> OVER_D = List.of("ad", "dc");

    /** Long enough for several packets of a sampled flow. */
    private static final long PHASE_MS = 400;

    private final List<ScriptedController> controllers = new ArrayList<>();
    private final PortAllocator ports = new PortAllocator();
    private final List<Process> processes = new ArrayList<>();

    @TempDir
    private Path directory;

    private EmulatedNetwork network;
    private long timeZeroNs;

    @BeforeEach
    void startNetworkWithOneFlow() throws Exception {
        Inventories inventories = Inventories.split(NETWORK, new Random(1));
        Deployment deployment = Deployment.create(
                directory.resolve("deployment"),
                Hierarchy.TWO_TIERS,
                inventories.parent(),
                inventories.domains(),
                1,
                (process, service) -> new Address(Address.LOOPBACK, 0));
        for (String id : SWITCH_IDS) {
            controllers.add(new ScriptedController(deployment, id));
        }
        Supplier<Address> addresses = () -> new Address(Address.LOOPBACK, ports.allocatePort());
        StateDirectory state = new StateDirectory(directory.resolve("switches"));
        state.create(NETWORK, new HostLayout(List.of(addresses.get(), addresses.get()), 2), SwitchLimits.NONE);
        HostStarter.launchHosts(deployment.root(), SWITCH_IDS.size(), state, Address.LOOPBACK, this::launchProcess);
        network = new SoftwareNetwork(NETWORK, state, Address.LOOPBACK);
        while (network.countStartingHosts() > 0) {
            Thread.sleep(20);
        }
        for (ScriptedController controller : controllers) {
            controller.acceptSwitch();
        }
        network.putFlows(List.of(createFlow("f", 80)));
        getController("b").execute(createEntry("b", 80, 1, 0, "bc"));
        getController("d").execute(createEntry("d", 80, 1, 0, "dc"));
        getController("c").execute(createEntry("c", 80, 1, 0, "y"));
        getController("a").execute(createEntry("a", 80, 1, 2, "ad"), createEntry("a", 80, 2, 1, "ab"));
        network.startTraffic(Set.of("f"));
        timeZeroNs = LabClock.getTimeNs();
        Thread.sleep(PHASE_MS);
    }

    @AfterEach
    void stopNetwork() throws Exception {
        for (Process process : processes) {
            process.destroyForcibly().waitFor();
        }
        for (ScriptedController controller : controllers) {
            controller.close();
        }
        ports.close();
    }

    @Test
    void recordsASilentCutAndTheSwitchover() throws Exception {
        long cutNs = network.cut(new Elements(List.of("ab"), List.of()), true, 0);
        OFPortStatus status = (OFPortStatus) getController("a").readMessage();
        long detectedUs = LabClock.toEvidenceTimeUs(LabClock.getTimeNs(), timeZeroNs);
        getController("a").execute(createDeletion(80, 2));

        Evidence evidence = finishRun();

        assertThat(status.getDesc().getState()).containsExactly(OFPortState.LINK_DOWN);
        assertThat(evidence.paths()).extracting(line -> line.active().links()).containsExactly(OVER_B, OVER_D);
        assertThat(evidence.paths().get(1).timeUs()).isGreaterThanOrEqualTo(detectedUs);
        List<PacketRecord> runs = sortRuns(evidence);
        assertThat(runs.stream()
                        .map(run -> tuple(run.pathId(), run.links(), run.outcome()))
                        .distinct())
                .containsExactly(
                        tuple("1", OVER_B, Outcome.DELIVERED),
                        tuple("1", List.of("ab"), Outcome.LINK_DOWN),
                        tuple("2", OVER_D, Outcome.DELIVERED));
        assertThat(runs.get(0).lastSentUs()).isLessThan(LabClock.toEvidenceTimeUs(cutNs, timeZeroNs));
    }

    @Test
    void losesNoPacketAndRaisesNoAlarmWhileAHostIsPaused() throws Exception {
        sendSignal("-STOP", processes.get(1));
        Thread.sleep(1500);
        sendSignal("-CONT", processes.get(1));

        List<PacketRecord> runs = sortRuns(finishRun());

        assertThat(runs).extracting(PacketRecord::outcome).containsExactly(Outcome.DELIVERED);
        assertThat(runs.get(0).lastSentUs() - runs.get(0).firstSentUs())
                .isEqualTo((runs.get(0).count() - 1) * 50_000);
        for (ScriptedController controller : controllers) {
            assertThat(controller.getAsynchronousMessages()).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reconnectsARebootedSwitchWithEmptyTables(boolean isSilent) throws Exception {
        Elements elements = new Elements(List.of(), List.of("b"));
        network.cut(elements, isSilent, 0);
        network.repair(elements, LabClock.getTimeNs() + PHASE_MS * 1_000_000);
        getController("b").acceptSwitch();
        Thread.sleep(PHASE_MS);
        getController("b").execute(createEntry("b", 80, 1, 0, "bc"));

        Evidence evidence = finishRun();

        assertThat(evidence.paths())
                .extracting(line -> line.active().isComplete())
                .containsExactly(true, false, true);
        assertThat(sortRuns(evidence).stream().map(PacketRecord::outcome).distinct())
                .containsExactly(Outcome.DELIVERED, Outcome.LINK_DOWN, Outcome.NO_RULE);
    }

    @Test
    void dropsTransitPacketsAndInjectsFramesForACompromisedDomain() throws Exception {
        byte[] forged = new byte[60];
        getController("c")
                .execute(FACTORY.buildFlowAdd()
                        .setBufferId(OFBufferId.NO_BUFFER)
                        .setActions(List.of(FACTORY.actions().output(OFPort.CONTROLLER, 0)))
                        .build());
        network.setTransitPolicy("a", TransitPolicy.DROP_ALL);
        network.setTransitPolicy("b", TransitPolicy.DROP_DATA);
        network.injectFrames("b", "bc", List.of(forged), 10);

        assertThat(((OFPacketIn) getController("c").readMessage()).getData()).isEqualTo(forged);
        assertThat(sortRuns(finishRun()))
                .extracting(PacketRecord::links, PacketRecord::outcome)
                .containsExactly(tuple(OVER_B, Outcome.DELIVERED), tuple(List.of("ab"), Outcome.DROPPED));
    }

    private ScriptedController getController(String switchId) {
        return controllers.get(SWITCH_IDS.indexOf(switchId));
    }

    private Evidence finishRun() throws IOException, InterruptedException {
        Thread.sleep(PHASE_MS);
        network.stopTraffic();
        long endNs = LabClock.getTimeNs();
        network.collectRecordings(endNs);
        network.writeEvidence(timeZeroNs, endNs, directory);
        EvidenceFiles.writeEvents(List.of(), "test", 0, directory);
        EvidenceFiles.writeRequests(List.of(), directory);
        EvidenceFiles.writeStates(List.of(), directory);
        return EvidenceFiles.read(directory);
    }

    private static List<PacketRecord> sortRuns(Evidence evidence) {
        return evidence.packets().stream()
                .sorted(Comparator.comparingLong(PacketRecord::firstSentUs))
                .toList();
    }

    private ProcessHandle launchProcess(
            String name, List<String> jvmOptions, Class<?> mainClass, List<String> arguments) throws IOException {
        List<String> command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        command.addAll(jvmOptions);
        command.addAll(List.of("-classpath", System.getProperty("java.class.path"), mainClass.getName()));
        command.addAll(arguments);
        Process process = new ProcessBuilder(command)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        processes.add(process);
        return process.toHandle();
    }

    private static void sendSignal(String signal, Process process) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("sh", "-c", "kill " + signal + " " + process.pid())
                        .start()
                        .waitFor())
                .isZero();
    }
}
