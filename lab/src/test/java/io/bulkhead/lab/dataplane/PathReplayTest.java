package io.bulkhead.lab.dataplane;

import static io.bulkhead.lab.dataplane.SquareNetwork.NETWORK;
import static io.bulkhead.lab.dataplane.SquareNetwork.createDeletion;
import static io.bulkhead.lab.dataplane.SquareNetwork.createEntry;
import static io.bulkhead.lab.dataplane.SquareNetwork.createFlow;
import static io.bulkhead.softswitch.pipeline.Messages.FACTORY;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.lab.dataplane.replay.PathReplay;
import io.bulkhead.lab.dataplane.replay.TableChange;
import io.bulkhead.lab.evidence.PathRecord.TablePath;
import io.bulkhead.softswitch.link.Wiring;
import io.bulkhead.softswitch.pipeline.Messages;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.projectfloodlight.openflow.protocol.OFFlowAdd;
import org.projectfloodlight.openflow.protocol.OFGroupMod;
import org.projectfloodlight.openflow.protocol.OFGroupType;
import org.projectfloodlight.openflow.protocol.OFMessage;
import org.projectfloodlight.openflow.types.OFBufferId;
import org.projectfloodlight.openflow.types.OFGroup;

/** Times are in microseconds from time 0. Flow f starts with an active path over b and a standby path over d. */
final class PathReplayTest {
    private static final String INITIAL = "0 f 1[ab, bc] 2[ad, dc]";

    private final FlowRegistry flows = new FlowRegistry(NETWORK);
    private final List<TableChange> changes = new ArrayList<>();

    @BeforeEach
    void installFlow() {
        declareFlow(-10, "f", 80);
        addTransitEntries(-9, 80);
        addEntry(-8, "a", 80, 1, 2, "ad");
        addEntry(-7, "a", 80, 2, 1, "ab");
    }

    @Test
    void reportsEveryFlowAtTimeZeroAndIgnoresUnrelatedChanges() {
        declareFlow(-1, "g", 81);
        addTransitEntries(5, 81);

        assertThat(replayChanges()).containsExactly(INITIAL, "0 g - -");
    }

    @Test
    void promotesTheStandbyWhenTheActiveEntryIsDeleted() {
        addChange(5, "a", createDeletion(80, 2));
        addChange(6, "a", createDeletion(80, 1));

        assertThat(replayChanges()).containsExactly(INITIAL, "5 f 2[ad, dc] -", "6 f - -");
    }

    @Test
    void followsTransitEntriesThatAreDeletedAndRestored() {
        addChange(5, "d", createDeletion(80, 1));
        addEntry(6, "d", 80, 1, 0, "dc");

        assertThat(replayChanges())
                .containsExactly(INITIAL, "5 f 1[ab, bc] 2[ad] incomplete", "6 f 1[ab, bc] 2[ad, dc]");
    }

    @Test
    void noticesAnOverridingEntryWithANewMask() {
        addChange(
                5,
                "b",
                FACTORY.buildFlowAdd()
                        .setPriority(9)
                        .setBufferId(OFBufferId.NO_BUFFER)
                        .build());

        assertThat(replayChanges()).containsExactly(INITIAL, "5 f 1[ab] incomplete 2[ad, dc]");
    }

    @Test
    void followsChangesOfAGroup() {
        OFGroupMod.Builder add =
                FACTORY.buildGroupAdd().setGroupType(OFGroupType.ALL).setGroup(OFGroup.of(1));
        OFGroupMod.Builder modify =
                FACTORY.buildGroupModify().setGroupType(OFGroupType.ALL).setGroup(OFGroup.of(1));
        OFFlowAdd entry = createEntry("b", 80, 1, 0, "bc");
        addChange(4, "b", add.build());
        addChange(
                5,
                "b",
                entry.createBuilder()
                        .setActions(List.of(FACTORY.actions().group(OFGroup.of(1))))
                        .build());
        addChange(
                6,
                "b",
                modify.setBuckets(List.of(FACTORY.buildBucket()
                                .setActions(entry.getActions())
                                .build()))
                        .build());

        assertThat(replayChanges())
                .containsExactly(INITIAL, "5 f 1[ab] incomplete 2[ad, dc]", "6 f 1[ab, bc] 2[ad, dc]");
    }

    @Test
    void marksAPathToTheWrongEndpointIncomplete() {
        addEntry(5, "c", 80, 1, 0, "z");

        assertThat(replayChanges()).containsExactly(INITIAL, "5 f 1[ab, bc] incomplete 2[ad, dc] incomplete");
    }

    @Test
    void emptiesTheTablesOfARebootedSwitch() {
        changes.add(new TableChange(5000, NETWORK.getSwitchIndex("b"), new byte[0]));
        addEntry(6, "b", 80, 1, 0, "bc");

        assertThat(replayChanges())
                .containsExactly(INITIAL, "5 f 1[ab] incomplete 2[ad, dc]", "6 f 1[ab, bc] 2[ad, dc]");
    }

    @Test
    void keepsTheOldMatchUntilTheNewOneHasAnEntry() {
        declareFlow(5, "f", 81);
        addTransitEntries(6, 81);
        addEntry(7, "a", 81, 2, 3, "ad");
        addChange(8, "a", createDeletion(80, 2));

        assertThat(replayChanges()).containsExactly(INITIAL, "7 f 3[ad, dc] -");
    }

    @Test
    void givesAReusedMatchToTheNewFlowOnlyWithItsOwnEntry() {
        flows.removeFlow("f");
        declareFlow(5, "g", 80);
        addChange(6, "a", createDeletion(80, 1));
        addEntry(7, "a", 80, 2, 3, "ad");

        assertThat(replayChanges())
                .containsExactlyInAnyOrder(INITIAL, "5 g - -", "6 f 1[ab, bc] -", "7 f - -", "7 g 3[ad, dc] -");
    }

    private void declareFlow(long timeUs, String id, int port) {
        flows.putFlow(createFlow(id, port), timeUs * 1000);
    }

    private void addTransitEntries(long timeUs, int port) {
        addEntry(timeUs, "b", port, 1, 0, "bc");
        addEntry(timeUs, "d", port, 1, 0, "dc");
        addEntry(timeUs, "c", port, 1, 0, "y");
    }

    private void addEntry(long timeUs, String switchId, int port, int priority, long cookie, String target) {
        addChange(timeUs, switchId, createEntry(switchId, port, priority, cookie, target));
    }

    private void addChange(long timeUs, String switchId, OFMessage message) {
        changes.add(new TableChange(timeUs * 1000, NETWORK.getSwitchIndex(switchId), Messages.encode(message)));
    }

    private List<String> replayChanges() {
        List<String> lines = new ArrayList<>();
        PathReplay replay = new PathReplay(
                new Wiring(NETWORK),
                flows.getDeclarations(),
                0,
                line -> lines.add(line.timeUs() + " " + line.flowId() + " " + formatPath(line.active()) + " "
                        + formatPath(line.standby())));
        changes.forEach(replay::applyChange);
        replay.reportPaths(1_000_000);
        return lines;
    }

    private static String formatPath(@Nullable TablePath path) {
        return path == null ? "-" : path.pathId() + path.links() + (path.isComplete() ? "" : " incomplete");
    }
}
