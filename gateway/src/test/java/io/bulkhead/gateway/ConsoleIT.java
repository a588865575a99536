package io.bulkhead.gateway;

import static io.bulkhead.gateway.TestCluster.ADMIN_TOKEN;
import static io.bulkhead.gateway.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.LinkStatus;
import io.bulkhead.protocol.TrustState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.interactions.Actions;

/** Drives the console in headless Chromium. */
@Execution(ExecutionMode.CONCURRENT)
class ConsoleIT extends BrowserTestBase {
    private static final String MARKUP = "<img src=x onerror=alert(1)>";

    @Test
    void searchesFlowsAndDrawsTheirPaths() throws Exception {
        List<String> ids = cluster.putFlows(250);
        cluster.installFlows(ids);
        signIn(ADMIN_TOKEN);
        awaitText("#counts", "250");
        awaitText("#flows", ids.get(0));

        clickButton("Next");
        awaitText("#flows", ids.get(100));
        findElement("#flow-filter input").sendKeys("249");
        awaitText("#flows", ids.get(249));
        clickElement(By.xpath("//div[text()='" + ids.get(249) + "']"));

        awaitText("#details", "west › core › east (2.50 ms)");
        assertThat(getMapLabels("edge.active")).isEqualTo("east-west");
        assertThat(getMapLabels("edge.standby")).isEqualTo("west-core,core-east");
    }

    @Test
    void requestsFlowAfterShowingValidationError() throws Exception {
        fillFlowForm();
        findElement("dialog [name=port]").sendKeys("4713");
        findElement("dialog [name=diversity]").sendKeys("nod");
        findElement("dialog .primary").click();
        awaitText("dialog .error", "diversity 'nod'");

        findElement("dialog [name=diversity]").sendKeys("e");
        findElement("dialog .primary").click();

        awaitText("#details", "pending");
        assertThat(cluster.createClient().getFlow("f1", Duration.ZERO).spec().getDiversityList())
                .containsExactly(Diversity.NODE);
        cluster.refuseFlows(List.of("f1"), MARKUP);
        awaitText("#details", "latency_bound: " + MARKUP);
    }

    @Test
    void requestsIcmpFlowWithoutThePortOfAnotherProtocol() {
        fillFlowForm();
        findElement("dialog [name=port]").sendKeys("4713");
        findElement("dialog [name=protocol]").sendKeys("icmp");
        findElement("dialog .primary").click();

        awaitText("#details", "pmu-1 › pdc-1, icmp");
    }

    @Test
    void requestsEthernetStream() {
        fillFlowForm();
        findElement("dialog [name=protocol]").sendKeys("ethernet");
        findElement("dialog [name='ethernet.destination_mac']").sendKeys("01:0c:cd:01:00:01");
        findElement("dialog [name='ethernet.vlan_id']").sendKeys("0");
        findElement("dialog [name='ethernet.pcp']").sendKeys("4");
        findElement("dialog .primary").click();

        awaitText("#details", "ethernet/0x88b8 to 01:0c:cd:01:00:01 vlan 0 pcp 4");
    }

    /** Opens the form, and fills the fields that every protocol requires. */
    private void fillFlowForm() {
        signIn(ADMIN_TOKEN);
        clickButton("Request flow");
        Map.of(
                        "id",
                        "f1",
                        "source",
                        "pmu-1",
                        "destination",
                        "pdc-1",
                        "bandwidth_kbps",
                        "256",
                        "max_latency_us",
                        "20000")
                .forEach((name, value) ->
                        findElement("dialog [name=" + name + "]").sendKeys(value));
    }

    @Test
    void showsThatRefusedFlowIsForwarding() throws Exception {
        List<String> ids = cluster.putFlows(1);
        cluster.installFlows(ids);
        cluster.parent.updateFlows(
                ids,
                flow -> flow.setState(FlowState.REFUSED).getRefusalBuilder().setReason(RefusalReason.NO_DIVERSE_PATH));
        signIn(ADMIN_TOKEN);
        awaitText("#flows", "no_diverse_path; forwarding on");

        clickElement(By.xpath("//div[text()='" + ids.get(0) + "']"));

        awaitText("#details", "Forwarding\nyes");
    }

    @Test
    void quarantinesAndReleasesDomain() {
        signIn(ADMIN_TOKEN);
        clickButton("Quarantine");
        findElement("dialog [name=domain]").sendKeys("core\n");
        awaitText("#details", "quarantined");
        assertThat(getMapLabels("node[state = 'quarantined']")).isEqualTo("core");

        clickButton("Release");
        findElement("dialog .primary").click();
        awaitText("#details", "healthy");
    }

    @Test
    void drainsLinkAndListsBlockedFlow() {
        signIn(ADMIN_TOKEN);
        clickButton("Drain");
        findElement("dialog [name=id]").sendKeys("west-core\n");
        awaitText("#details", "blocked");
        awaitText("#details", "relay-1");

        clickElement(By.cssSelector("#details button"));
        findElement("dialog .primary").click();
        awaitText("#details", "Select a domain");
    }

    @Test
    void showsProgressAndAcknowledgesAlarmWhoseTextStaysText() {
        cluster.parent.updateOverview(overview -> overview.setActiveUpdateCount(40_000)
                .addAlarmsBuilder()
                .setKind("domain_suspect")
                .setSubject("core")
                .setDetail(MARKUP));
        signIn(ADMIN_TOKEN);
        awaitText("#updates", "40,000 of 40,000");
        cluster.parent.updateOverview(overview -> overview.setActiveUpdateCount(10_000));
        awaitText("#updates", "10,000 of 40,000");
        awaitText("#alarms", MARKUP);

        clickButton("Acknowledge");
        findElement("dialog .primary").click();

        awaitText("#alarms", "acknowledged by admin");
        assertThat(browser.findElements(By.tagName("img"))).isEmpty();
    }

    @Test
    void showsThatAnotherOperatorEndedDrain() throws Exception {
        signIn(ADMIN_TOKEN);
        clickButton("Drain");
        findElement("dialog [name=id]").sendKeys("west-core\n");
        awaitText("#details", "blocked");

        cluster.send("DELETE", "/v1/drains/link/west-core", "");

        awaitText("#details", "in service");
    }

    @Test
    void showsHealthAndWithdrawsItWithoutGateway() throws Exception {
        List<String> ids = cluster.putFlows(1);
        cluster.installFlows(ids);
        selectFlow(ids.get(0));
        awaitText("#details", "Health\nok");
        cluster.parent.updateFlows(
                ids,
                flow -> flow.getHealthBuilder()
                        .setLevel(FlowHealth.Level.DOWN)
                        .setCause(FlowHealth.Cause.RULE_MISSING));
        awaitText("#flows", "down (rule_missing)");

        cluster.stopGateway(0);

        awaitText("#details", "State\nunknown");
        awaitText("#connection-error", "out of date");
    }

    @Test
    void raisesAcknowledgedAlarmAgainForAnotherCut() {
        cluster.parent.updateOverview(overview -> overview.addAlarmsBuilder()
                .setKind("interior_link_down")
                .setSubject("core/interior")
                .setElementCount(1));
        signIn(ADMIN_TOKEN);
        clickButton("Acknowledge");
        findElement("dialog .primary").click();
        awaitText("#alarms", "acknowledged by admin");

        cluster.parent.updateOverview(
                overview -> overview.getAlarmsBuilder(0).setDetail("2 links").setElementCount(2));

        awaitText("#alarms", "2 links");
        assertThat(findElement("#alarms").getText()).contains("raised").doesNotContain("acknowledged");
    }

    @Test
    void cancelsDeleteThatWaitsForParent() throws Exception {
        String id = cluster.putFlows(1).get(0);
        selectFlow(id);
        clickButton("Delete flow");
        cluster.parent.setPaused(true);
        findElement("dialog .primary").click();

        clickButton("Cancel");
        cluster.parent.setPaused(false);

        clickButton("Quarantine");
        findElement("dialog [name=domain]").sendKeys("core\n");
        awaitText("#details", "quarantined");
        assertThat(listValues("/v1/flows", "flows", "id")).containsExactly(id);
    }

    @Test
    void offersNoCancelOnceDeleteIsSent() throws Exception {
        selectFlow(cluster.putFlows(1).get(0));
        clickButton("Delete flow");
        browser.executeScript("""
                const send = window.fetch;
                window.fetch = (path, options) => options.method === "DELETE"
                    ? new Promise((resolve, reject) => window.failDelete = reject) : send(path, options);""");
        findElement("dialog .primary").click();

        awaitText("dialog", "can no longer be cancelled");
        assertThat(findElement("dialog [type=button]").isEnabled()).isFalse();
        new Actions(browser).sendKeys(Keys.ESCAPE).perform();
        awaitText("dialog", "can no longer be cancelled");
        browser.executeScript("window.failDelete(new Error('timeout'))");
        awaitText("dialog .error", "may still take effect");
    }

    @Test
    void rejectsWrongTokenAndDisablesFormsForViewer() throws Exception {
        signIn("wrong");
        awaitText("#sign-in .error", "the token is unknown");

        findElement("#sign-in input").clear();
        findElement("#sign-in input").sendKeys(cluster.createToken("dashboard", "viewer") + "\n");

        awaitText("#caller", "dashboard (viewer)");
        assertThat(browser.findElements(By.cssSelector("#actions button")))
                .isNotEmpty()
                .noneMatch(WebElement::isEnabled);
    }

    @Test
    void showsNoErrorAfterSelectingAndSubmitting() throws Exception {
        List<String> ids = cluster.putFlows(1);
        cluster.installFlows(ids);
        cluster.parent.updateFlows(ids, flow -> flow.getPathsBuilder(0).setLatencyUs(4));
        selectFlow(ids.get(0));
        awaitText("#details", "0.004 ms");
        selectMapElement("link:west-core");
        awaitText("#details", "Capacity");
        clickButton("Quarantine");
        findElement("dialog [name=domain]").sendKeys("core\n");
        awaitText("#details", "quarantined");

        assertThat(findElement("#connection-error").getText()).doesNotContain("function");
        await().atMost(TIMEOUT).until(() -> !findElement("#connection-error").isDisplayed());
    }

    @Test
    void offersNoButtonOfPreviousSelection() throws Exception {
        List<String> ids = cluster.putFlows(2);
        selectFlow(ids.get(0));
        awaitText("#details", "Delete flow");
        cluster.parent.setPaused(true);

        clickRow(ids.get(1));

        assertThat(findElement("#details").getText()).contains(ids.get(1)).doesNotContain("Delete flow");
        cluster.parent.setPaused(false);
        clickButton("Delete flow");
        findElement("dialog .primary").click();
        awaitText("#details", "deleted");
        assertThat(listValues("/v1/flows", "flows", "id")).containsExactly(ids.get(0));

        cluster.parent.purgeDeletedFlows();
        awaitText("#details", "no such flow");
        await().atMost(TIMEOUT).until(() -> !findElement("#connection-error").isDisplayed());
    }

    @Test
    void deletesAndReleasesOnlyWhatOperatorHasSeen() throws Exception {
        String id = cluster.putFlows(1).get(0);
        selectFlow(id);
        clickButton("Delete flow");
        cluster.send("PUT", "/v1/flows/" + id, TestCluster.SPEC_JSON.replace("256", "512"));
        findElement("dialog .primary").click();
        awaitText("dialog .error", "has changed");
        assertThat(listValues("/v1/flows", "flows", "id")).containsExactly(id);
        clickButton("Cancel");

        cluster.send("PUT", "/v1/domains/core/quarantine", "{}");
        selectMapElement("domain:core");
        clickButton("Release");
        cluster.parent.updateOverview(
                overview -> overview.getDomainsBuilder(1).addEvidenceBuilder().setKind("phantom_port"));
        findElement("dialog .primary").click();
        awaitText("dialog .error", "has changed");
        assertThat(listValues("/v1/domains", "domains", "state")).contains("quarantined");
    }

    @Test
    void marksMapAndFlowsAsUnknownWithoutParent() throws Exception {
        String id = cluster.putFlows(1).get(0);
        signIn(ADMIN_TOKEN);
        awaitText("#flows", id);
        cluster.parent.setPaused(true);

        findElement("#flow-filter input").sendKeys("other");

        awaitText("#flows", "The flows are unknown");
        assertThat(findElement("#map").getCssValue("filter")).contains("grayscale");
        browser.navigate().refresh();
        awaitText("#connection-error", "out of date");
        awaitText("#flows", "The flows are unknown");
        cluster.parent.setPaused(false);
        awaitText("#flows", id);
    }

    @Test
    void acknowledgesOnlyTheAlarmThatWasRead() throws Exception {
        cluster.parent.updateOverview(
                overview -> overview.addAlarmsBuilder().setKind("link_down").setSubject("first"));
        signIn(ADMIN_TOKEN);
        awaitText("#alarms", "first");
        new Actions(browser).moveToElement(findElement("#alarms button")).perform();
        cluster.parent.updateOverview(
                overview -> overview.addAlarmsBuilder().setKind("link_down").setSubject("second"));
        awaitText("#alarms", "second");

        new Actions(browser).click().perform();
        awaitText("dialog", "link_down first");
        cluster.parent.updateOverview(
                overview -> overview.addAlarmsBuilder().setKind("link_down").setSubject("third"));
        awaitText("#alarms", "third");
        findElement("dialog .primary").click();

        awaitText("#alarms", "acknowledged by admin");
        assertThat(listValues("/v1/alarms", "alarms", "subject")).containsExactly("third", "second", "first");
        assertThat(listValues("/v1/alarms", "alarms", "state")).containsExactly("raised", "raised", "acknowledged");
    }

    @Test
    void showsThatForwardingIsUnknown() throws Exception {
        List<String> ids = cluster.putFlows(1);
        cluster.installFlows(ids);
        cluster.parent.updateFlows(
                ids,
                flow -> flow.getHealthBuilder()
                        .setLevel(FlowHealth.Level.UNKNOWN)
                        .setCause(FlowHealth.Cause.SOURCE_DOMAIN_UNREACHABLE));

        selectFlow(ids.get(0));

        awaitText("#details", "Forwarding\nunknown");
        awaitText("#flows", "last confirmed on");
    }

    @Test
    void showsThatForwardingOfAStreamOrAPendingDeleteIsUnknown() throws Exception {
        String id = cluster.putFlows(1).get(0);
        cluster.parent.updateFlows(List.of(id), flow -> flow.setDeleteRequested(true));
        FlowRecord.Builder receiver = FlowRecord.newBuilder().setRevision(9).setState(FlowState.INSTALLED);
        receiver.getSpecBuilder()
                .setId("stream/pdc-1")
                .setSource("pmu-1")
                .setDestination("pdc-1")
                .addDestinations("pdc-1");
        receiver.getHealthBuilder().setLevel(FlowHealth.Level.UNKNOWN);
        cluster.parent.addFlow(receiver);

        selectFlow(id);

        awaitText("#details", "Forwarding\nunknown");
        awaitText("#flows", "unknown for 1 of 1 receivers");
        assertThat(findElement("#flows").getText()).doesNotContain("forwarding to");
    }

    @Test
    void showsErrorAndRejectedFieldOnALowScreen() {
        browser.manage().window().setSize(new Dimension(1366, 640));
        fillFlowForm();
        findElement("dialog [name=port]").sendKeys("4713");
        findElement("dialog [name=id]").sendKeys("?\n");
        awaitText("dialog .error", "f1?");

        for (String selector : List.of("dialog .error", "dialog [name=id]")) {
            assertThat(browser.executeScript(
                            "const box = arguments[0].getBoundingClientRect();"
                                    + "return document.elementFromPoint(box.x + 5, box.y + 5) === arguments[0]",
                            findElement(selector)))
                    .as(selector)
                    .isEqualTo(true);
        }
    }

    @Test
    void selectedLinkThatIsDownKeepsItsColourAndItsFilterEndsWithTheSelection() {
        cluster.parent.updateOverview(overview -> overview.getLinksBuilder(0).setState(LinkStatus.State.DOWN));
        signIn(ADMIN_TOKEN);
        await().atMost(TIMEOUT).until(() -> getMapLabels("edge[state = 'down']").equals("west-core"));
        String graph = "document.getElementById('map')._cyreg.cy";
        String colourScript = "return " + graph + ".$id('link:west-core').style('line-color')";
        Object expectedColour = browser.executeScript(colourScript);

        selectMapElement("link:west-core");
        awaitText("#flow-scope", "west-core");
        assertThat(browser.executeScript(colourScript)).isEqualTo(expectedColour);

        browser.executeScript(graph + ".emit('tap')");
        assertThat(findElement("#flow-scope").isDisplayed()).isFalse();
    }

    @Test
    void showsLinkAsDrainedOnlyOnceItIsUnused() throws Exception {
        cluster.send("PUT", "/v1/drains/link/west-core", "{}");
        cluster.parent.updateOverview(overview -> overview.getLinksBuilder(0).setDrained(true));
        signIn(ADMIN_TOKEN);
        selectMapElement("link:west-core");
        awaitText("#details", "State\ndrain blocked, up");
        assertThat(getMapLabels("edge[?drained]")).isEqualTo("west-core");
        assertThat(findElement("#console").getText()).doesNotContain("drained");

        // Every drain of the fake parent is blocked.
        browser.executeScript("""
                const send = window.fetch;
                window.restoreFetch = () => window.fetch = send;
                window.fetch = async (path, options) => path.startsWith("/v1/drains/link/")
                    ? Response.json({state: "drained"}) : send(path, options);""");
        awaitText("#details", "State\ndrained, up");
        browser.executeScript("window.restoreFetch()");

        clickButton("Drain");
        findElement("dialog [name=id]").sendKeys("west-core\n");
        awaitText("#details", "relay-1");
        cluster.send("DELETE", "/v1/drains/link/west-core", "");
        awaitText("#details", "one of its SRLGs has a drain");
        cluster.parent.updateOverview(
                overview -> overview.getLinksBuilder(0).setDrained(false).setState(LinkStatus.State.DOWN));
        awaitText("#details", "State\ndown");
    }

    @Test
    void listsAllFlowsBesideDomainOfRegion() throws Exception {
        String id = cluster.putFlows(1).get(0);
        cluster.parent.updateOverview(
                overview -> overview.addMembersBuilder().setId("inner").setRegion("core"));
        signIn(ADMIN_TOKEN);
        awaitText("#flows", id);
        await().atMost(TIMEOUT).until(() -> !getMapLabels("node").isEmpty());

        // Only the Quarantine form selects such a domain, and the fake parent has no regions to deliver to.
        browser.executeScript("document.getElementById('map')._cyreg.cy.nodes()[0].data('label', 'inner').emit('tap')");

        awaitText("#details", "healthy");
        await().atMost(TIMEOUT)
                .until(() -> !findElement("#flow-scope").isDisplayed()
                        && !findElement("#connection-error").isDisplayed());
        awaitText("#flows", id);
    }

    @Test
    void releasesDomainWhoseEvidenceIsUnchanged() {
        cluster.parent.updateOverview(overview -> overview.getDomainsBuilder(1)
                .setState(TrustState.QUARANTINED)
                .addEvidenceBuilder()
                .setKind("operator"));
        signIn(ADMIN_TOKEN);
        selectMapElement("domain:core");
        clickButton("Release");
        cluster.parent.updateOverview(overview -> overview.getDomainsBuilder(1).setDecisionRevision(3));

        findElement("dialog .primary").click();

        awaitText("#details", "healthy");
    }

    @Test
    void releasesNoLaterQuarantineWithTheSameReason() throws Exception {
        cluster.parent.updateOverview(overview -> overview.getDomainsBuilder(1)
                .setState(TrustState.QUARANTINED)
                .addEvidenceBuilder()
                .setKind("operator"));
        signIn(ADMIN_TOKEN);
        selectMapElement("domain:core");
        clickButton("Release");
        cluster.parent.updateOverview(
                overview -> overview.getDomainsBuilder(1).getEvidenceBuilder(0).setObservedAtMs(100));

        findElement("dialog .primary").click();

        awaitText("dialog .error", "has changed");
        assertThat(listValues("/v1/domains", "domains", "state")).contains("quarantined");
    }

    @Test
    void returnsToFirstPageAfterDoubleClickOnPrevious() throws Exception {
        List<String> ids = cluster.putFlows(150);
        signIn(ADMIN_TOKEN);
        awaitText("#flows", ids.get(0));
        clickButton("Next");
        awaitText("#flows", ids.get(100));

        browser.executeScript("arguments[0].click(); arguments[0].click()", findElement("#previous-page"));
        awaitText("#flows", ids.get(0));
        clickButton("Next");
        awaitText("#flows", ids.get(100));

        clickButton("Previous");
        awaitText("#flows", ids.get(0));
    }

    @Test
    void withdrawsDetailsUntilLateResponseArrives() throws Exception {
        List<String> ids = cluster.putFlows(1);
        cluster.installFlows(ids);
        selectFlow(ids.get(0));
        awaitText("#details", "Forwarding\nyes");

        browser.executeScript("""
                const send = window.fetch;
                const resumption = new Promise((resolve) => window.resumeRequests = resolve);
                window.fetch = (path, options) => resumption.then(() => send(path, options));""");

        awaitText("#details", "State\nunknown");
        browser.executeScript("window.resumeRequests()");
        awaitText("#details", "Forwarding\nyes");
    }

    @Test
    void explainsRequestsThatChangeNothing() throws Exception {
        String id = cluster.putFlows(1).get(0);
        cluster.parent.updateOverview(overview -> overview.addAlarmsBuilder().setKind("link_down"));
        signIn(ADMIN_TOKEN);
        clickButton("Undrain");
        findElement("dialog [name=id]").sendKeys("west-core\n");
        awaitText("dialog .error", "is not drained");
        clickButton("Cancel");

        submitFlowForm(id);
        awaitText("dialog .error", "already exists");
        clickButton("Cancel");

        failNextPut(false);
        clickButton("Acknowledge");
        findElement("dialog .primary").click();
        awaitText("dialog .error", "may still take effect");
    }

    @Test
    void repeatsCreationWhoseResponseWasLost() {
        signIn(ADMIN_TOKEN);
        failNextPut(true);
        submitFlowForm("f1");
        awaitText("dialog .error", "may still take effect");

        findElement("dialog .primary").click();

        awaitText("#details", "Flow f1");
    }

    @Test
    void countsNoEventsAsFlows() throws Exception {
        signIn(ADMIN_TOKEN);
        awaitText("#updates", "No update in progress");

        cluster.installFlows(cluster.putFlows(1));

        awaitText("#updates", "Last flow change");
    }

    @Test
    void signsInOnceAndExplainsRejectedTokens() throws Exception {
        String secret = cluster.createToken("alice", "operator");
        signIn("\u201c" + secret + "\u201d");
        awaitText("#sign-in .error", "quotes");

        findElement("#sign-in input").clear();
        findElement("#sign-in input").sendKeys(secret);
        browser.executeScript("const form = document.forms['sign-in']; form.requestSubmit(); form.requestSubmit()");
        awaitText("#counts", "Installed");
        assertThat(browser.findElements(By.xpath("//button[text()='Request flow']")))
                .hasSize(1);

        cluster.send("DELETE", "/v1/tokens/alice", "");
        awaitText("#sign-in .error", "revoked");
    }

    private void submitFlowForm(String id) {
        clickButton("Request flow");
        findElement("dialog [name=id]").sendKeys(id + "\tpmu-1\tpdc-1\t\t4713\t256\t20000\n");
    }

    /** The next PUT fails like a broken connection, after reaching the gateway if {@code isDelivered}. */
    private void failNextPut(boolean isDelivered) {
        browser.executeScript("""
                const send = window.fetch;
                window.fetch = async (path, options) => {
                  if (options.method !== "PUT") return send(path, options);
                  window.fetch = send;
                  if (arguments[0]) await send(path, options);
                  throw new Error("timeout");
                };""", isDelivered);
    }
}
