package io.bulkhead.gateway;

import static io.bulkhead.gateway.TestCluster.ADMIN_TOKEN;
import static io.bulkhead.gateway.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.security.auth.module.UnixSystem;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.openqa.selenium.By;
import org.openqa.selenium.NoSuchElementException;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Gives each test a headless Chromium. Skips it unless chromium and chromedriver are on the PATH. */
abstract class BrowserTestBase extends GatewayTestBase {
    ChromeDriver browser;

    @BeforeEach
    void startBrowser() {
        Optional<File> chromium = findExecutable("chromium");
        Optional<File> driver = findExecutable("chromedriver");
        assumeTrue(chromium.isPresent() && driver.isPresent(), "chromium and chromedriver are not on the PATH");
        ChromeOptions options = new ChromeOptions()
                .setBinary(chromium.orElseThrow())
                .addArguments("--headless", "--window-size=1440,900", "--disable-dev-shm-usage", "--disable-quic")
                .addArguments("--disable-background-networking", "--disable-component-update", "--disable-sync");
        if (new UnixSystem().getUid() == 0) {
            options.addArguments("--no-sandbox");
        }
        options.setAcceptInsecureCerts(true);
        browser = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(driver.orElseThrow())
                        .build(),
                options);
    }

    @AfterEach
    void stopBrowser() {
        if (browser != null) {
            browser.quit();
        }
    }

    void selectMapElement(String id) {
        await().atMost(TIMEOUT).until(() -> !getMapLabels("node").isEmpty());
        browser.executeScript("document.getElementById('map')._cyreg.cy.$id(arguments[0]).emit('tap')", id);
    }

    void selectFlow(String id) {
        signIn(ADMIN_TOKEN);
        clickRow(id);
    }

    void clickRow(String id) {
        clickElement(By.xpath("//div[text()='" + id + "']"));
    }

    void signIn(String token) {
        browser.get(cluster.getUrl(0));
        findElement("#sign-in input").sendKeys(token + "\n");
    }

    /** Waits for the element, since a dialog is built after the click that opens it. */
    WebElement findElement(String selector) {
        return await().atMost(TIMEOUT)
                .pollInSameThread()
                .pollDelay(Duration.ZERO)
                .ignoreException(NoSuchElementException.class)
                .until(() -> browser.findElement(By.cssSelector(selector)), Objects::nonNull);
    }

    void clickButton(String text) {
        clickElement(By.xpath("//button[text()='" + text + "' and not(@disabled)]"));
    }

    /** Retries, since a refresh may replace the element. */
    void clickElement(By locator) {
        await().atMost(TIMEOUT)
                .ignoreExceptionsInstanceOf(WebDriverException.class)
                .untilAsserted(() -> browser.findElement(locator).click());
    }

    void awaitText(String selector, String text) {
        await().atMost(TIMEOUT)
                .ignoreExceptionsInstanceOf(WebDriverException.class)
                .untilAsserted(() -> assertThat(
                                browser.findElement(By.cssSelector(selector)).getText())
                        .contains(text));
    }

    /** The map is a canvas, so this asks the Cytoscape instance that is registered on its container. */
    String getMapLabels(String selector) {
        return String.valueOf(browser.executeScript(
                "return document.getElementById('map')._cyreg.cy.$(arguments[0]).map(e => e.data('label')).join()",
                selector));
    }

    static Optional<File> findExecutable(String name) {
        return Pattern.compile(File.pathSeparator)
                .splitAsStream(System.getenv().getOrDefault("PATH", ""))
                .map(directory -> Path.of(directory, name))
                .filter(Files::isExecutable)
                .map(Path::toFile)
                .findFirst();
    }
}
