package io.bulkhead.softswitch.core;

import static io.bulkhead.softswitch.OpenFlowMessages.UDP_FRAME;
import static io.bulkhead.softswitch.OpenFlowMessages.applyActions;
import static io.bulkhead.softswitch.OpenFlowMessages.buildEntry;
import static io.bulkhead.softswitch.OpenFlowMessages.createPacketMeter;
import static io.bulkhead.softswitch.OpenFlowMessages.outputTo;
import static io.bulkhead.softswitch.OpenFlowMessages.parseHex;
import static io.bulkhead.softswitch.OpenFlowMessages.setLabel;
import static io.bulkhead.softswitch.pipeline.Messages.FACTORY;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.softswitch.pipeline.CachedFrame;
import io.bulkhead.softswitch.pipeline.DropReason;
import io.bulkhead.softswitch.pipeline.Frame;
import io.bulkhead.softswitch.pipeline.Messages;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.projectfloodlight.openflow.protocol.OFMessage;
import org.projectfloodlight.openflow.protocol.OFMeterModCommand;
import org.projectfloodlight.openflow.protocol.action.OFAction;
import org.projectfloodlight.openflow.protocol.instruction.OFInstruction;
import org.projectfloodlight.openflow.protocol.match.Match;
import org.projectfloodlight.openflow.protocol.match.MatchField;
import org.projectfloodlight.openflow.types.EthType;
import org.projectfloodlight.openflow.types.OFGroup;
import org.projectfloodlight.openflow.types.OFPort;
import org.projectfloodlight.openflow.types.TableId;
import org.projectfloodlight.openflow.types.U32;
import org.projectfloodlight.openflow.types.U64;

/** Gives two switches the same random changes and frames. Only one of them gets its frames from a cache. */
final class FlowCacheTest {
    private static final int PORT_COUNT = 3;
    private static final int TABLE_COUNT = 6;
    private static final int MAX_PASS_COUNT = 6;

    /** A switch whose every port leads back to itself, so that a frame follows a chain of cache elements. */
    private static final class LoopedSwitch implements SwitchOutput {
        private record Output(Port port, Frame frame) {}

        final OpenFlowSwitch device = new OpenFlowSwitch(1, SwitchLimits.NONE, this);
        final List<String> events = new ArrayList<>();
        final ArrayDeque<Output> outputs = new ArrayDeque<>();
        ControllerSession session;

        LoopedSwitch() {
            IntStream.rangeClosed(1, PORT_COUNT).forEach(port -> device.addPort(port, 1000));
            session = connect();
        }

        ControllerSession connect() {
            ControllerSession opened =
                    device.connect(message -> events.add(HexFormat.of().formatHex(message)));
            device.receiveMessage(opened, Messages.encode(FACTORY.buildHello().build()), 0);
            return opened;
        }

        void forwardFrame(int inPort, Frame frame, long nowNs) {
            outputs.add(new Output(device.getPort(inPort), frame));
            for (int count = 0; count < MAX_PASS_COUNT && !outputs.isEmpty(); count++) {
                Output output = outputs.remove();
                device.receiveFrame(output.port, output.frame, nowNs);
            }
            outputs.clear();
        }

        @Override
        public void transmit(Port port, Frame frame, long nowNs) {
            events.add("port=%d queue=%d cookie=%d length=%d %s"
                    .formatted(
                            port.getNumber(),
                            frame.getQueueId(),
                            frame.getCookie(),
                            frame.getLength(),
                            HexFormat.of().formatHex(frame.toByteArray())));
            outputs.add(new Output(port, frame));
        }

        @Override
        public void onDrop(Frame frame, DropReason reason) {
            events.add(reason + " cookie=" + frame.getCookie());
        }
    }

    static IntStream listSeeds() {
        return IntStream.range(0, 20);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void cachedFramesHaveTheOutputsAndCountersOfUncachedOnes(int seed) {
        Random random = new Random(seed);
        LoopedSwitch cached = new LoopedSwitch();
        LoopedSwitch uncached = new LoopedSwitch();
        List<CachedFrame> elements = IntStream.range(0, PORT_COUNT)
                .mapToObj(index -> new CachedFrame(parseHex(UDP_FRAME)))
                .toList();
        int outputCount = 0;
        for (int step = 0; step < 1500; step++) {
            long nowNs = step * 1_000_000L;
            List<OFMessage> messages = List.of(
                    createChange(random),
                    FACTORY.buildFlowStatsRequest()
                            .setTableId(TableId.ALL)
                            .setOutGroup(OFGroup.ANY)
                            .build(),
                    FACTORY.buildTableStatsRequest().build(),
                    FACTORY.buildPortStatsRequest().setPortNo(OFPort.ANY).build(),
                    FACTORY.buildMeterStatsRequest().setMeterId(1).build());
            for (LoopedSwitch each : List.of(cached, uncached)) {
                if (step % 500 == 499) {
                    each.device.reboot();
                    each.session = each.connect();
                    each.events.clear();
                }
                for (OFMessage message : messages.subList(0, step % 50 == 0 ? messages.size() : 1)) {
                    each.device.receiveMessage(each.session, Messages.encode(message), nowNs);
                }
            }
            for (int count = 0; count < 2 * PORT_COUNT; count++) {
                int port = 1 + count % PORT_COUNT;
                cached.forwardFrame(port, elements.get(port - 1).createFrame(), nowNs);
                uncached.forwardFrame(port, new Frame(parseHex(UDP_FRAME)), nowNs);
            }
            assertThat(cached.events).as("step %d", step).isEqualTo(uncached.events);
            outputCount += (int) cached.events.stream()
                    .filter(event -> event.startsWith("port="))
                    .count();
            cached.events.clear();
            uncached.events.clear();
        }
        assertThat(outputCount).isGreaterThan(500);
    }

    private static OFMessage createChange(Random random) {
        if (random.nextInt(20) == 0) {
            OFMeterModCommand[] commands = OFMeterModCommand.values();
            return createPacketMeter(commands[random.nextInt(commands.length)], 1, 5000, 8);
        }
        int table = random.nextInt(TABLE_COUNT);
        // Entries of equal priority must not overlap, so the low bits of the priority tell which fields they match.
        int fieldSet = random.nextInt(6);
        int priority = 8 * random.nextInt(2) + (5 * fieldSet + table) % 6;
        Match match = createMatch(fieldSet, random);
        if (random.nextInt(3) == 0) {
            return FACTORY.buildFlowDeleteStrict()
                    .setTableId(TableId.of(table))
                    .setPriority(priority)
                    .setMatch(match)
                    .setOutGroup(OFGroup.ANY)
                    .build();
        }
        return buildEntry(table, priority, match, createInstructions(table, random))
                .setCookie(U64.of(random.nextInt(3)))
                .build();
    }

    private static Match createMatch(int fieldSet, Random random) {
        Match.Builder match = FACTORY.buildMatch();
        if (fieldSet % 2 == 1) {
            match.setExact(MatchField.IN_PORT, OFPort.of(1 + random.nextInt(PORT_COUNT)));
        }
        if (fieldSet / 2 == 1) {
            match.setExact(MatchField.ETH_TYPE, random.nextBoolean() ? EthType.IPv4 : EthType.MPLS_UNICAST);
        } else if (fieldSet / 2 == 2) {
            match.setExact(MatchField.ETH_TYPE, EthType.MPLS_UNICAST)
                    .setExact(MatchField.MPLS_LABEL, U32.of(random.nextInt(2)));
        }
        return match.build();
    }

    private static OFInstruction[] createInstructions(int table, Random random) {
        List<OFAction> actions = new ArrayList<>();
        actions.add(
                switch (random.nextInt(5)) {
                    case 0 -> FACTORY.actions().pushMpls(EthType.MPLS_UNICAST);
                    case 1 -> FACTORY.actions().popMpls(EthType.IPv4);
                    case 2 -> FACTORY.actions().setQueue(random.nextInt(3));
                    case 3 -> FACTORY.actions().decMplsTtl();
                    default -> setLabel(random.nextInt(2));
                });
        boolean isLast = table == TABLE_COUNT - 1 || random.nextBoolean();
        if (random.nextInt(8) == 0) {
            actions.add(outputTo(random.nextBoolean() ? 1 : OFPort.CONTROLLER.getPortNumber()));
        }
        if (isLast) {
            actions.add(outputTo(1 + random.nextInt(PORT_COUNT)));
        }
        List<OFInstruction> instructions = new ArrayList<>();
        if (random.nextInt(4) == 0) {
            instructions.add(FACTORY.instructions().meter(1));
        }
        instructions.add(applyActions(actions.toArray(OFAction[]::new)));
        if (!isLast) {
            instructions.add(FACTORY.instructions().gotoTable(TableId.of(table + 1)));
        }
        return instructions.toArray(OFInstruction[]::new);
    }
}
