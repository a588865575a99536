package io.bulkhead.gateway;

import static io.bulkhead.gateway.TestCluster.ADMIN_TOKEN;
import static io.bulkhead.gateway.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.bulkhead.client.BulkheadClient;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.ChangeCause;
import io.bulkhead.protocol.Connection;
import io.bulkhead.protocol.Drain;
import io.bulkhead.protocol.InteriorReply;
import io.bulkhead.protocol.InteriorRequest;
import io.bulkhead.protocol.LinkStatus;
import io.bulkhead.protocol.SetDrain;
import io.bulkhead.transport.ConnectionListener;
import io.bulkhead.transport.Identity;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.interactions.Actions;

/** An operator's tasks in the console: maintenance, a cut, a refusal and reports, on several screens. */
@Execution(ExecutionMode.CONCURRENT)
class ControlRoomIT extends BrowserTestBase {
    private static final String LONG_ID = "substation-north-17.teleprotection.line-401.intertrip.primary-00";

    @Test
    void viewerAssessesALinkAnSrlgAndADomain() throws Exception {
        cluster.installFlows(cluster.putFlows(3));
        signIn(cluster.createToken("planner", "viewer"));
        for (String element : List.of("link:west-core", "srlg:duct", "domain:core")) {
            selectElement(element);
            clickElement(By.xpath("//*[@id='details']//button[text()='What-if']"));
            findElement("dialog .primary").click();

            awaitText("#details", "If " + element.replace(':', ' ') + " had failed");
            awaitText("#details", "Would have no path: 1\nWould lose their standby: 0\nWould be rerouted: 2");
        }
        clickButton("f000000");
        awaitText("#details", "Flow f000000");
    }

    @Test
    void cutOf120000FlowsShowsThoseThatMovedAndThoseThatAreDown() throws Exception {
        List<String> ids = cluster.putFlows(120_000);
        cluster.installFlows(ids);
        cluster.parent.updateFlows(
                ids, flow -> flow.getPathsBuilder(0).setVersion(1).addSharedSrlgs(TestCluster.DUCT_SRLG));
        signIn(ADMIN_TOKEN);
        selectElement("srlg:duct");
        awaitText("#flow-count", "120,000 flows");

        cluster.parent.updateOverview(overview -> overview.getLinksBuilder(2).setState(LinkStatus.State.DOWN));
        cluster.parent.updateFlows(
                ids.subList(80_000, 119_923),
                flow -> flow.setCause(ChangeCause.PATH_FAILURE).removePaths(0));
        cluster.parent.updateFlows(
                ids.subList(119_923, 120_000),
                flow -> flow.setCause(ChangeCause.PATH_FAILURE)
                        .setState(FlowState.REFUSED)
                        .clearPaths());

        awaitText("#flow-count", "40,000 flows");
        awaitText("#flows", "f080000");
        awaitText("#counts .changed", "Lost a path\n40,000");
        awaitText("#counts .critical", "Down\n77");
        awaitText("#alarms", "77 flows are down");
        clickElement(By.cssSelector("#counts .critical"));
        awaitText("#flow-count", "77 flows");
        assertThat(browser.findElements(By.cssSelector("#flows tr.down"))).hasSize(77);
        assertThat(findElement("#connection-error").isDisplayed()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"""
        "destination": "pdc-1", "protocol": "udp", "port": 7, "priority": 6, "diversity": ["node", "srlg"], "pinned": true,
        "exclude_domains": ["a", "b"], "bidirectional": true, "diversity_group": "g", "allow_fragments": true,
        "source_prefix": "10.1.1.0/25", "description": "<b>Line 401</b>\"""", """
        "destination": "pdc-1", "protocol": 47, "preemptible": true""", """
        "destination": "pdc-1", "protection": "one_plus_one",
        "ethernet": {"destination_mac": "01:0c:cd:01:00:01", "ether_type": "0x88b8", "vlan_id": 0, "pcp": 4}"""})
    void editsOnlyTheBoundOfARefusedFlow(String fields) throws Exception {
        cluster.send(
                "PUT",
                "/v1/flows/f1",
                "{\"source\": \"pmu-1\", \"bandwidth_kbps\": 64, \"max_latency_us\": 1, " + fields + "}");
        FlowSpec refused = cluster.createClient().getFlow("f1", Duration.ZERO).spec();
        cluster.refuseFlows(List.of("f1"), "least latency is 1.5 ms");
        selectFlow("f1");

        clickButton("Edit flow");
        findElement("dialog [name=max_latency_us]").sendKeys(Keys.END + "600\n");

        awaitText("#details", "within 1.60 ms");
        assertThat(cluster.createClient().getFlow("f1", Duration.ZERO).spec())
                .isEqualTo(refused.toBuilder().setMaxLatencyUs(1_600).build());
    }

    @Test
    void switchesAFlowToItsStandby() throws Exception {
        List<String> ids = cluster.putFlows(1);
        cluster.installFlows(ids);
        cluster.parent.updateFlows(ids, flow -> flow.getPathsBuilder(1).setVersion(2));
        selectFlow(ids.get(0));

        clickButton("Switch to standby");
        findElement("dialog .primary").click();

        BulkheadClient client = cluster.createClient();
        await().atMost(TIMEOUT)
                .until(() ->
                        client.getFlow(ids.get(0), Duration.ZERO).paths().get(0).latencyUs() == 2_500);
    }

    @Test
    void switchoverActsOnlyOnThePathsThatWereShown() throws Exception {
        List<String> ids = cluster.putFlows(1);
        cluster.installFlows(ids);
        cluster.parent.updateFlows(ids, flow -> flow.getPathsBuilder(1).setVersion(2));
        selectFlow(ids.get(0));
        clickButton("Switch to standby");
        WebElement submitButton = findElement("dialog .primary");

        cluster.send("POST", "/v1/flows/" + ids.get(0) + "/switchover", "");
        submitButton.click();

        awaitText("dialog .error", "has changed");
        awaitText("dialog", "To\nwest › core › east (2.50 ms)");
        assertThat(cluster.createClient()
                        .getFlow(ids.get(0), Duration.ZERO)
                        .paths()
                        .get(0)
                        .latencyUs())
                .isEqualTo(2_500);
    }

    @Test
    void editOverwritesNoOtherOperatorsChange() throws Exception {
        selectFlow(cluster.putFlows(1).get(0));
        clickButton("Edit flow");
        cluster.send("PUT", "/v1/flows/f000000", TestCluster.SPEC_JSON.replace("256", "512"));

        findElement("dialog .primary").click();

        awaitText("dialog .error", "has changed");
    }

    @Test
    void findsAnInteriorDrainAfterAReloadAndEndsIt() throws Exception {
        cluster.startDomain("core", new FakeDomain());
        cluster.restartGateway(0);
        signIn(ADMIN_TOKEN);
        clickButton("Drain");
        findElement("dialog [name=domain]").sendKeys("core");
        findElement("dialog [name=id]").sendKeys("inner-7\n");
        awaitText("#details", "Drain of inner-7");

        browser.navigate().refresh();

        awaitText("#drains", "link inner-7 in core\ndraining");
        clickElement(By.xpath("//*[@id='drains']//button[text()='Undrain']"));
        findElement("dialog .primary").click();
        await().atMost(TIMEOUT).until(() -> !findElement("#drains").getText().contains("inner-7"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1280, 375})
    void showsWholeIdsWithoutScrollingSideways(int widthPx) throws Exception {
        cluster.createClient().putFlow(TestCluster.createSpec(LONG_ID));
        cluster.installFlows(List.of(LONG_ID));
        browser.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", widthPx, "height", 720, "deviceScaleFactor", 1, "mobile", false));
        selectFlow(LONG_ID);
        clickButton("Edit flow");

        assertThat((List<?>) browser.executeScript("""
                return [...document.querySelectorAll("html, header, section, #flows, #flows td, dialog")]
                  .filter((element) => element.scrollWidth > element.clientWidth)
                  .map((element) => element.id || element.tagName)""")).isEmpty();
        assertThat(browser.executeScript("return document.documentElement.clientWidth <= arguments[0]", widthPx))
                .isEqualTo(true);
    }

    @Test
    void keyboardSelectsARowAcrossRefreshesAndGetsEndpoints() throws Exception {
        List<String> ids = cluster.putFlows(3);
        signIn(ADMIN_TOKEN);
        awaitText("#flows", ids.get(2));
        findElement("#flow-filter input").click();
        for (int count = 0;
                count < 10 && !browser.switchTo().activeElement().getTagName().equals("tr");
                count++) {
            new Actions(browser).sendKeys(Keys.TAB).perform();
        }
        new Actions(browser).sendKeys(Keys.ARROW_DOWN).perform();
        cluster.installFlows(ids);
        awaitText("#flows", "installed");

        new Actions(browser).sendKeys(Keys.ARROW_DOWN, Keys.ENTER).perform();

        awaitText("#details", "Flow " + ids.get(2));
        clickButton("Request flow");
        findElement("dialog [name=source]").sendKeys("PM");
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(browser.executeScript(
                                "return [...document.activeElement.list.options].map((o) => o.value)"))
                        .isEqualTo(List.of("pmu-1")));
    }

    @Test
    void showsAnOutageAndDownloadsTheReport(@TempDir Path downloads) throws Exception {
        browser.executeCdpCommand(
                "Browser.setDownloadBehavior", Map.of("behavior", "allow", "downloadPath", downloads.toString()));
        cluster.send("GET", "/v1/availability", "");
        List<String> ids = cluster.putFlows(1);
        cluster.refuseFlows(ids, "too slow");
        selectFlow(ids.get(0));

        clickButton("Availability");
        findElement("dialog .primary").click();
        awaitText("#details", "not_installed; lasts beyond the period");

        clickButton("Availability CSV");
        findElement("dialog .primary").click();
        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() ->
                        Files.readString(downloads.resolve("availability.csv")).contains("\nf000000,"));
    }

    private void selectElement(String value) {
        clickElement(By.cssSelector("#element-select [value='" + value + "']"));
        awaitText("#details h2", value.substring(value.indexOf(':') + 1));
    }

    /** Has one drain at a time, which takes effect when it is encrypted, and never completes. */
    private static final class FakeDomain implements ConnectionListener<InteriorRequest, InteriorReply> {
        private List<Drain> drains = List.of();

        @Override
        public void onConnected(Connection<InteriorReply> connection, Identity peer) {
            connection.send(InteriorReply.newBuilder().setIsLeader(true).build());
        }

        @Override
        public void onMessage(Connection<InteriorReply> connection, InteriorRequest request) {
            if (request.hasEncryptDrain()) {
                SetDrain change = request.getEncryptDrain();
                drains = change.getDrained() ? List.of(change.getDrain()) : List.of();
            }
            connection.send(InteriorReply.newBuilder()
                    .setRequestId(request.getRequestId())
                    .addAllDrains(drains)
                    .setIsHeld(true)
                    .build());
        }

        @Override
        public void onDisconnected(Connection<InteriorReply> connection) {
            // A connection has no state.
        }
    }
}
