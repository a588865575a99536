package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.InteriorReply;
import io.bulkhead.protocol.InteriorRequest;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.OperationQuery;
import io.bulkhead.protocol.OperationReply;
import io.bulkhead.protocol.Scope;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.network.SwitchNode;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The progress of drains, and the assessment of cuts, in a group that may have lost state and has started no recovery. */
class UnconfirmedLogTest {
    private ChainFixture chain = createChain(Map.of());

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void elementsOfALostFlowAreUnconfirmedUntilTheRestore(boolean hasOldDisks, boolean isEveryGroupLost) {
        chain.cluster.getGroups().forEach(Group::saveBackup);
        FlowSpec flow = chain.putFlow(chain.createFlow("a", "d"), 2_000);

        (isEveryGroupLost ? chain.cluster.getGroups() : List.of(getParent()))
                .forEach(group -> group.loseDisks(hasOldDisks, SECOND_NS));
        chain.runForMs(15_000);

        checkState(chain.isForwarding(flow));
        List.of(createLink("a-b"), createLink("b-c"), createLink("c-d"), createDomain("b"))
                .forEach(this::assertUnconfirmed);
        assertUnconfirmed(createElement(Element.Kind.SRLG, "duct"));
    }

    /** Only the source rejects the log, and the transit domains keep the hops that it lacks. */
    @Test
    void linkOfADisputedRouteIsUnconfirmed() {
        chain.liar.getScript("b").commandFilter = commands -> {
            if (commands.getHopsCount() > 0) {
                getParent().saveBackup();
            }
            return commands;
        };
        FlowSpec flow = chain.putFlow(chain.createFlow("a", "d"), 100);

        getParent().loseDisks(true, SECOND_NS);
        chain.runForMs(15_000);

        checkState(chain.isForwarding(flow));
        List.of(createLink("b-c"), createLink("c-d"), createDomain("c")).forEach(this::assertUnconfirmed);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void linkBetweenAbsentDomainsIsUnconfirmed(boolean hasOldDisks) {
        getParent().saveBackup();
        chain.putFlow(chain.createFlow("a", "b"), 2_000);

        stopGroups("a", "b");
        getParent().loseDisks(hasOldDisks, SECOND_NS);
        chain.runForMs(15_000);

        List.of(createLink("a-b"), createDomain("a")).forEach(this::assertUnconfirmed);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void regionConfirmsNothingBeforeItsDomainsAnswer(boolean hasOldDisks) {
        chain = createChain(Map.of("a", "west", "b", "west", "c", "east", "d", "east"));
        chain.cluster.getGroup("west").saveBackup();
        chain.putFlow(chain.createFlow("a", "b"), 2_000);

        stopGroups("a", "b");
        chain.cluster.getGroup("west").loseDisks(hasOldDisks, SECOND_NS);
        chain.runForMs(15_000);

        assertThat(listUnconfirmedDomains(createLink("a-b"))).containsExactly("west");
        assertThat(listUnconfirmedDomains(createDomain("a"))).containsExactly("west");
        assertThat(listUnconfirmedDomains(createLink("c-d"))).isEmpty();
    }

    @Test
    void linkBetweenUnreadSwitchesIsUnconfirmedWhenEveryGroupLosesItsDisks() {
        chain.putFlow(chain.createFlow("a", "b"), 2_000);

        setSwitchesIsolated(true);
        chain.cluster.getGroups().forEach(group -> group.loseDisks(false, SECOND_NS));
        chain.runForMs(15_000);
        List.of(createLink("a-b"), createDomain("a")).forEach(this::assertUnconfirmed);

        setSwitchesIsolated(false);
        chain.runForMs(15_000);
        List.of(createLink("a-b"), createDomain("a")).forEach(this::assertUnconfirmed);
        List.of(createLink("c-d"), createDomain("d")).forEach(this::assertConfirmed);
    }

    @Test
    void linkThatWasNeverUpIsConfirmedOnceItsSwitchesAreRead() {
        chain = new ChainFixture(
                Conditions.FAST,
                Map.of(),
                Map.of(),
                ParentMode.MODEL,
                Map.of(),
                starting -> {
                    chain = starting;
                    chain.cutLink("a-b");
                    listLinkEnds("a-b").forEach(node -> node.getHost().setIsolated(true));
                },
                "200 a b c");
        chain.runForMs(15_000);

        setSwitchesIsolated(false);
        chain.runForMs(15_000);

        List.of(createLink("a-b"), createDomain("a")).forEach(this::assertConfirmed);
    }

    @Test
    void linkBetweenUnreadSwitchesIsUnconfirmedWhenEveryGroupHasOldDisks() {
        loseFlowWithOldDisks(listLinkEnds("a-b"));

        assertUnconfirmed(createLink("a-b"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void linkBetweenUnreadSwitchesIsUnconfirmedBesideIntactGroups(boolean hasRegions) {
        chain = createChain(hasRegions ? Map.of("a", "west", "b", "west", "c", "east", "d", "east") : Map.of());
        List<Group> groups = Stream.of("a", "b", hasRegions ? "west" : Network.PARENT_GROUP)
                .map(chain.cluster::getGroup)
                .toList();
        chain.runForMs(5_000);
        groups.forEach(Group::saveBackup);
        chain.putFlow(chain.createFlow("a", "b"), 2_000);

        listLinkEnds("a-b").forEach(node -> node.getHost().setIsolated(true));
        groups.forEach(group -> group.loseDisks(true, SECOND_NS));
        chain.runForMs(15_000);

        assertThat(listUnconfirmedDomains(createLink("a-b"))).isNotEmpty();
    }

    /** With one isolated switch the other shows the loss, and with two nothing does. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void interiorLinkOfALostFlowIsInUseUntilItsSwitchesAreRead(int isolatedCount) {
        chain.runForMs(5_000);
        chain.cluster.getGroups().forEach(Group::saveBackup);
        FlowSpec flow = chain.putFlow(chain.createFlow("b", "c"), 2_000);

        listLinkEnds("b")
                .subList(0, isolatedCount)
                .forEach(node -> node.getHost().setIsolated(true));
        chain.cluster.getGroups().forEach(group -> group.loseDisks(true, SECOND_NS));
        chain.runForMs(15_000);
        checkState(chain.isForwarding(flow));
        assertThat(isInteriorLinkInUse("b")).isTrue();

        setSwitchesIsolated(false);
        chain.runForMs(15_000);
        new OrphanClient(chain).discardAllOrphans();
        chain.runForMs(5_000);
        assertThat(isInteriorLinkInUse("b")).isFalse();
    }

    @Test
    void deadSwitchKeepsNoInteriorLinkInUseAfterLostDisks() {
        chain.fabric.setSwitchDown(chain.getWire("b").from(), true, ChainFixture.MS);

        chain.cluster.getGroup("b").loseDisks(false, SECOND_NS);
        chain.runForMs(15_000);

        assertThat(isInteriorLinkInUse("b")).isFalse();
    }

    @Test
    void flowStaysWhenItsSwitchesReconnectToGroupsWithOldDisks() {
        FlowSpec flow = loseFlowWithOldDisks(listLinkEnds("a-b"));

        setSwitchesIsolated(false);
        chain.runForMs(15_000);

        assertThat(chain.isForwarding(flow)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oldDisksAreDetectedWithNoSwitchOrEverySwitchIsolated(boolean isEverySwitchIsolated) {
        FlowSpec flow =
                loseFlowWithOldDisks(isEverySwitchIsolated ? List.copyOf(chain.fabric.getSwitches()) : List.of());
        assertUnconfirmed(createLink("a-b"));

        setSwitchesIsolated(false);
        chain.runForMs(15_000);

        assertThat(chain.isForwarding(flow)).isTrue();
    }

    @Test
    void absentDomainBlocksOnlyItsOwnDrainAfterAFailover() {
        chain.putFlow(chain.createFlow("a", "d"), 2_000);
        stopGroups("b");
        chain.runForMs(5_000);
        assertConfirmed(createDomain("b"));

        getParent().injectFault(Group.Fault.KILL, SECOND_NS, true);
        chain.runForMs(15_000);

        List.of(createLink("a-b"), createLink("b-c"), createLink("c-d"), createDomain("a"))
                .forEach(this::assertConfirmed);
        assertUnconfirmed(createDomain("b"));
        chain.runForMs(60_000);
        assertConfirmed(createDomain("b"));
    }

    /** Returns a flow that forwards on the link a-b, and that no group's log contains. */
    private FlowSpec loseFlowWithOldDisks(List<SwitchNode> isolatedSwitches) {
        chain.runForMs(5_000);
        chain.cluster.getGroups().forEach(Group::saveBackup);
        FlowSpec flow = chain.putFlow(chain.createFlow("a", "b"), 2_000);

        isolatedSwitches.forEach(node -> node.getHost().setIsolated(true));
        chain.cluster.getGroups().forEach(group -> group.loseDisks(true, SECOND_NS));
        chain.runForMs(15_000);
        checkState(chain.isForwarding(flow));
        return flow;
    }

    /** Returns whether the domain's answer keeps a drain of its interior link from completing. */
    private boolean isInteriorLinkInUse(String domainId) {
        List<InteriorReply> replies = new ArrayList<>();
        chain.cluster.sendInteriorRequest(
                domainId,
                InteriorRequest.newBuilder()
                        .setGetFootprint(createLink(domainId))
                        .build(),
                replies::add);
        chain.measureMsUntil(() -> !replies.isEmpty());
        return replies.get(0).getIsHeld() || replies.get(0).getIsReserved();
    }

    private List<SwitchNode> listLinkEnds(String name) {
        return List.of(chain.getWire(name).from(), chain.getWire(name).to());
    }

    private static ChainFixture createChain(Map<String, String> regionIds) {
        return new ChainFixture(Conditions.FAST, regionIds, "200/1000000/duct a b c d");
    }

    private Group getParent() {
        return chain.cluster.getGroup(Network.PARENT_GROUP);
    }

    private void stopGroups(String... ids) {
        for (String id : ids) {
            chain.cluster.getGroup(id).injectFault(Group.Fault.KILL, 60 * SECOND_NS, true);
        }
    }

    private void setSwitchesIsolated(boolean isIsolated) {
        chain.fabric.getSwitches().forEach(node -> node.getHost().setIsolated(isIsolated));
    }

    private void assertUnconfirmed(Element element) {
        assertThat(listUnconfirmedDomains(element)).as(element.getId()).isNotEmpty();
        assertThat(listUntracedDomains(element)).as(element.getId()).isNotEmpty();
    }

    private void assertConfirmed(Element element) {
        assertThat(listUnconfirmedDomains(element)).as(element.getId()).isEmpty();
        assertThat(listUntracedDomains(element)).as(element.getId()).isEmpty();
    }

    private List<String> listUnconfirmedDomains(Element element) {
        return sendQuery(OperationQuery.newBuilder()
                        .setGetDrainProgress(Scope.newBuilder().setElement(element)))
                .getDrainProgress()
                .getUnconfirmedDomainsList();
    }

    private List<String> listUntracedDomains(Element element) {
        return sendQuery(OperationQuery.newBuilder().setAssessCut(element))
                .getCut()
                .getUntracedDomainsList();
    }

    private OperationReply sendQuery(OperationQuery.Builder query) {
        List<LeaderMessage> replies = new ArrayList<>();
        chain.cluster.getOperator().sendRequest(GatewayMessage.newBuilder().setQuery(query), replies::add);
        chain.measureMsUntil(() -> !replies.isEmpty());
        checkState(replies.get(0).hasOperationReply(), "query=%s got reply=%s", query, replies.get(0));
        return replies.get(0).getOperationReply();
    }

    private Element createLink(String name) {
        return createElement(Element.Kind.LINK, chain.getWire(name).link().id());
    }

    private static Element createDomain(String id) {
        return createElement(Element.Kind.DOMAIN, id);
    }

    private static Element createElement(Element.Kind kind, String id) {
        return Element.newBuilder().setKind(kind).setId(id).build();
    }
}
