package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowSpecs;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.IpProtocol;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.Alarm;
import io.bulkhead.protocol.AuditRecord;
import io.bulkhead.protocol.Caller;
import io.bulkhead.protocol.FlowChange;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.Orphan;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.ReadAudit;
import io.bulkhead.protocol.Submit;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Requests that were deleted, renamed or changed after the top group's backup. */
class RestoredRequestsTest {
    private ChainFixture chain;

    @ParameterizedTest
    @CsvSource({"false, ''", "true, ''", "true, west", "true, a"})
    void deletedFlowsAreWithheldUntilAPut(boolean hasRegions, String emptiedGroupId) {
        start(hasRegions);
        List<FlowSpec> flows = Stream.of(
                        chain.createFlow("a", "c"),
                        chain.createFlow("a", "b"),
                        chain.createFlow("a", "a"),
                        chain.createFlow("a", "c").setBidirectional(true))
                .map(flow -> chain.putFlow(flow, 500))
                .toList();
        getParent().saveBackup();
        flows.forEach(flow -> chain.deleteFlow(flow, 1_000));
        if (!emptiedGroupId.isEmpty()) {
            chain.cluster.getGroup(emptiedGroupId).loseDisks(false, SECOND_NS);
            chain.runForMs(8_000);
        }
        chain.cluster.getGroups().forEach(group -> group.injectFault(Group.Fault.KILL, SECOND_NS, true));
        chain.runForMs(6_000);

        restoreParent();
        getParent().injectFault(Group.Fault.KILL, SECOND_NS, true);
        chain.runForMs(8_000);

        flows.forEach(this::assertWithheld);
        assertRecovered();
        assertThat(chain.getParentMetric("bulkhead_boundary_reserved_kbps")).isZero();
        flows.forEach(flow -> chain.putFlow(flow.toBuilder(), 1_000));
        flows.forEach(this::assertInstalled);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void formerMatchOfAFlowStaysClosed(boolean hasRegions) {
        start(hasRegions);
        FlowSpec stored = chain.putFlow(chain.createFlow("a", "c"), 500);
        getParent().saveBackup();
        FlowSpec later = watchFlow(chain.putFlow(stored.toBuilder().setPort(9_000), 2_000));

        restoreParent();

        assertWithheld(stored);
        chain.putFlow(later.toBuilder(), 8_000);
        assertInstalled(later);
        assertRecovered();
    }

    @Test
    void flowIsInstalledAgainWithoutARecordOfItsDelete() {
        start(false);
        FlowSpec flow = chain.putFlow(chain.createFlow("a", "c"), 500);
        getParent().saveBackup();
        chain.deleteFlow(flow, 1_000);
        chain.cluster.getGroup("a").loseDisks(false, SECOND_NS);

        restoreParent();

        assertInstalled(flow);
    }

    /** Domain b passes the record of a delete in domain a off as its own. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyTheSourceCanWithholdAFlow(boolean hasRegions) {
        start(hasRegions);
        FlowSpec flow = chain.putFlow(chain.createFlow("a", "a"), 500);
        getParent().saveBackup();
        chain.liar.getScript("a").commandFilter = commands -> {
            if (commands.getDeletionsCount() > 0) {
                chain.liar.getScript("b").helloFilter = message -> {
                    var forged = message.toBuilder();
                    forged.getHelloBuilder().getSurveyBuilder().addAllDeletions(commands.getDeletionsList());
                    return forged.build();
                };
            }
            return commands.toBuilder().clearDeletions().build();
        };
        chain.deleteFlow(flow, 1_000);
        if (hasRegions) {
            chain.cluster.getGroup("west").loseDisks(false, SECOND_NS);
        }

        restoreParent();

        assertInstalled(flow);
    }

    /** The first restore gives the running entry to the request that the record covers. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recreatedFlowOutlastsTheRecordOfItsDelete(boolean hasRegions) {
        start(hasRegions);
        FlowSpec flow = chain.putFlow(chain.createFlow("a", "c"), 500);
        getParent().saveBackup();
        chain.deleteFlow(flow, 1_000);
        chain.putFlow(flow.toBuilder(), 1_000);
        restoreParent();
        getParent().saveBackup();

        chain.cluster.getGroup("a").injectFault(Group.Fault.KILL, 2 * SECOND_NS, true);
        chain.fabric.getDomainSwitches("a").forEach(node -> chain.fabric.setSwitchDown(node, true, ChainFixture.MS));
        chain.runForMs(500);
        chain.fabric.getDomainSwitches("a").forEach(node -> chain.fabric.setSwitchDown(node, false, ChainFixture.MS));
        restoreParent();
        chain.runForMs(8_000);

        assertInstalled(flow);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void renamedFlowKeepsForwarding(boolean hasRegions, boolean deletesStoredFlowFirst) {
        start(hasRegions);
        FlowSpec stored = chain.putFlow(chain.createFlow("a", "c"), 500);
        getParent().saveBackup();
        // As after a delete by an earlier release. With a record of it, the stored flow would be withheld.
        for (String id : List.of("a", "west")) {
            chain.liar.getScript(id).commandFilter =
                    commands -> commands.toBuilder().clearDeletions().build();
        }
        chain.deleteFlow(stored, 1_000);
        FlowSpec renamed = watchFlow(chain.putFlow(stored.toBuilder().setId("renamed"), 1_000));
        restoreParent();

        if (deletesStoredFlowFirst) {
            chain.deleteFlow(stored, 4_000);
            assertThat(chain.getRecord(stored).getState()).isEqualTo(FlowState.DELETED);
        }
        chain.putFlow(renamed.toBuilder(), 8_000);

        assertInstalled(renamed);
        assertThat(chain.getRecord(stored).getState()).isEqualTo(FlowState.DELETED);
        assertRecovered();
    }

    @Test
    void putThatDeletesARenamedFlowAuditsTheDelete() throws InvalidProtocolBufferException {
        start(false);
        FlowSpec stored = chain.putFlow(chain.createFlow("a", "c"), 500);
        getParent().saveBackup();
        chain.liar.getScript("a").commandFilter =
                commands -> commands.toBuilder().clearDeletions().build();
        chain.deleteFlow(stored, 1_000);
        FlowSpec renamed = chain.putFlow(stored.toBuilder().setId("renamed"), 1_000);
        restoreParent();
        List<LeaderMessage> replies = new ArrayList<>();

        GatewayMessage.Builder put = GatewayMessage.newBuilder()
                .setCaller(Caller.newBuilder().setName("alice").setIdempotencyKey(-1))
                .setSubmit(
                        Submit.newBuilder().addChanges(FlowChange.newBuilder().setPut(renamed)));
        chain.cluster.getOperator().sendRequest(put, reply -> {});
        chain.runForMs(500);
        chain.cluster
                .getOperator()
                .sendRequest(
                        GatewayMessage.newBuilder()
                                .setReadAudit(ReadAudit.newBuilder().setBeforeSequence(Long.MAX_VALUE)),
                        replies::add);
        chain.runForMs(500);

        AuditRecord record = AuditRecord.parseFrom(
                replies.get(0).getAuditPage().getEntries(0).getRecord());
        assertThat(record.getActor()).isEqualTo("alice");
        assertThat(record.getItemsList())
                .map(item -> item.getAction() + " " + item.getSubject())
                .containsExactly("flow.delete " + stored.getId(), "flow.put renamed");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unchangedPutOutranksAnOrphanThatIsListedLater(boolean hasRegions) {
        start(hasRegions);
        FlowSpec stored = watchFlow(chain.putFlow(chain.createFlow("a", "c").setBandwidthKbps(5_000), 500));
        getParent().saveBackup();
        chain.putFlow(stored.toBuilder().setBandwidthKbps(100), 1_000);
        chain.cluster.getGroup("a").injectFault(Group.Fault.KILL, 16 * SECOND_NS, true);
        restoreParent();

        chain.putFlow(stored.toBuilder(), 16_000);

        assertInstalled(stored);
        assertThat(chain.getRecord(stored).getPaths(0).getBandwidthKbps()).isEqualTo(5_000);
        assertRecovered();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void laterRequestsWithoutAPathAreOrphans(boolean hasRegions, boolean discardsThem) {
        start(hasRegions);
        FlowSpec stored = chain.putFlow(chain.createFlow("a", "c"), 500);
        getParent().saveBackup();
        FlowSpec modified = chain.putFlow(stored.toBuilder().setBandwidthKbps(900), 500);
        FlowSpec added = chain.putFlow(chain.createFlow("a", "c"), 500);
        chain.cutLink("b-c");
        chain.runForMs(3_000);

        restoreParent();
        chain.repairLink("b-c");

        OrphanClient client = new OrphanClient(chain);
        assertThat(client.listOrphans()).map(Orphan::getSpec).containsExactlyInAnyOrder(modified, added);
        if (discardsThem) {
            client.discardAllOrphans();
        } else {
            List.of(modified, added).forEach(flow -> chain.putFlow(flow.toBuilder(), 0));
        }
        chain.runForMs(10_000);
        assertInstalled(stored);
        assertThat(chain.getRecord(stored).getPaths(0).getBandwidthKbps()).isEqualTo(discardsThem ? 100 : 900);
        assertThat(chain.isForwarding(added)).isEqualTo(!discardsThem);
        assertRecovered();
    }

    /** Its new path has the form of the stored request, and no store has the later one. */
    @Test
    void laterPathOfALocalFlowIsAnOrphanAfterItsDomainHasLostState() {
        start(false);
        FlowSpec stored = chain.putFlow(chain.createFlow("a", "a").setPriority(6), 500);
        getParent().saveBackup();
        chain.putFlow(stored.toBuilder().setBandwidthKbps(900), 500);
        watchFlow(chain.putFlow(stored.toBuilder().setMaxLatencyUs(1_000), 500));
        chain.cluster.getGroup("a").loseDisks(false, SECOND_NS);

        restoreParent();

        assertThat(chain.getRecord(stored).getRefusal().getReason()).isEqualTo(RefusalReason.ORPHAN);
        new OrphanClient(chain).discardAllOrphans();
        chain.runForMs(6_000);
        assertInstalled(stored);
        assertRecovered();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void deletedFlowStaysWithheldBesideAnOrphanWithItsMatch(boolean hasRegions, boolean discardsOrphan) {
        start(hasRegions);
        FlowSpec stored = chain.putFlow(chain.createFlow("a", "c"), 500);
        getParent().saveBackup();
        chain.deleteFlow(stored, 1_000);
        FlowSpec renamed = chain.putFlow(stored.toBuilder().setId("renamed"), 1_000);
        if (!discardsOrphan) {
            watchFlow(renamed);
        }
        restoreParent();

        if (discardsOrphan) {
            new OrphanClient(chain).discardAllOrphans();
        } else {
            chain.putFlow(renamed.toBuilder(), 0);
        }
        chain.runForMs(8_000);

        assertThat(chain.getRecord(stored).getRefusal().getReason()).isEqualTo(RefusalReason.WITHHELD);
        assertThat(chain.isForwarding(renamed)).isEqualTo(!discardsOrphan);
        assertRecovered();
    }

    @Test
    void takeoverDeletesNoFlowThatWasPutAfterTheRestore() {
        start(false);
        getParent().saveBackup();
        FlowSpec lost = chain.putFlow(
                chain.createFlow("a", "c").setProtocol(IpProtocol.ANY).clearPort(), 500);
        restoreParent();
        FlowSpec overlapping = chain.putFlow(chain.createFlow("a", "c"), 3_000);

        List<LeaderMessage> replies = new ArrayList<>();
        chain.cluster
                .getOperator()
                .sendRequest(
                        GatewayMessage.newBuilder()
                                .setSubmit(Submit.newBuilder()
                                        .addChanges(FlowChange.newBuilder().setPut(lost))),
                        replies::add);
        chain.runForMs(3_000);

        assertThat(replies.get(0).getSubmitReply().getOutcomes(0).getCode()).isEqualTo(Outcome.Code.DUPLICATE_MATCH);
        assertThat(chain.getRecord(overlapping).getRefusal().getReason()).isEqualTo(RefusalReason.ORPHAN);
    }

    @Test
    void regionWithoutDisksRelaysTheRequestOfAnIntactDomain() {
        start(true);
        getParent().saveBackup();
        FlowSpec lost = chain.putFlow(chain.createFlow("a", "c"), 500);
        chain.cluster.getGroup("west").loseDisks(false, SECOND_NS);

        restoreParent();

        assertThat(new OrphanClient(chain).listOrphans()).map(Orphan::getSpec).containsExactly(lost);
    }

    @Test
    void withheldFlowIsNoMemberOfItsDiversityGroup() {
        start(false);
        Supplier<FlowSpec.Builder> members = () -> chain.createFlow("a", "c").setDiversityGroup("relays");
        FlowSpec withheld = chain.putFlow(members.get(), 500);
        for (int count = 1; count < FlowSpecs.MAX_GROUP_MEMBER_COUNT; count++) {
            chain.putFlow(members.get(), 100);
        }
        getParent().saveBackup();
        chain.deleteFlow(withheld, 1_000);
        restoreParent();
        assertWithheld(withheld);
        List<LeaderMessage> replies = new ArrayList<>();

        Submit.Builder submit = Submit.newBuilder()
                .addChanges(FlowChange.newBuilder().setPut(members.get()))
                .addChanges(FlowChange.newBuilder().setPut(withheld))
                .addChanges(FlowChange.newBuilder().setDelete(withheld.getId()))
                .addChanges(FlowChange.newBuilder().setPut(members.get()));
        chain.cluster
                .getOperator()
                .sendRequest(GatewayMessage.newBuilder().setSubmit(submit.setDryRun(true)), replies::add);
        chain.runForMs(500);

        assertThat(replies.get(0).getSubmitReply().getOutcomesList())
                .map(outcome -> outcome.toString().contains("already has 8 members"))
                .containsExactly(false, true, false, true);
    }

    /** The control's later request has another bandwidth, which its entry shows. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void laterLatencyBoundOfALocalFlowIsAnOrphanAfterEveryGroupHasOldDisks() {
        checkState(countOrphansAfterOldDisks(true) == 1);

        assertThat(countOrphansAfterOldDisks(false)).isOne();
    }

    private int countOrphansAfterOldDisks(boolean changesBandwidth) {
        start(false);
        FlowSpec stored = chain.putFlow(chain.createFlow("a", "a"), 500);
        chain.cluster.getGroups().forEach(Group::saveBackup);
        chain.putFlow(stored.toBuilder().setBandwidthKbps(900), 500);
        if (!changesBandwidth) {
            chain.putFlow(stored.toBuilder().setMaxLatencyUs(1_000), 500);
        }

        chain.cluster.getGroups().forEach(group -> group.loseDisks(true, SECOND_NS));
        chain.runForMs(15_000);

        return new OrphanClient(chain).listOrphans().size();
    }

    private void start(boolean hasRegions) {
        chain = new ChainFixture(
                Conditions.FAST, hasRegions ? Map.of("a", "west", "b", "west", "c", "east") : Map.of(), "200 a b c");
    }

    private FlowSpec watchFlow(FlowSpec flow) {
        chain.repeatTask(5, () -> assertThat(chain.isForwarding(flow)).isTrue());
        return flow;
    }

    private Group getParent() {
        return chain.cluster.getGroup(Network.PARENT_GROUP);
    }

    private void restoreParent() {
        getParent().restoreBackup(SECOND_NS);
        chain.runForMs(12_000);
    }

    private void assertWithheld(FlowSpec flow) {
        assertThat(chain.getRecord(flow).getRefusal().getReason()).isEqualTo(RefusalReason.WITHHELD);
        assertThat(chain.getRecord(flow).getSpec()).isEqualTo(flow);
        assertThat(FlowKey.listKeys(flow)).allMatch(key -> chain.fabric.walkTables(key, false) == null);
    }

    private void assertInstalled(FlowSpec flow) {
        assertThat(chain.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
        assertThat(chain.isForwarding(flow)).isTrue();
    }

    private void assertRecovered() {
        assertThat(chain.cluster.getOperator().findOverview().getAlarmsList())
                .map(Alarm::getKind)
                .doesNotContain("unknown_flows", "state_recovery");
    }
}
