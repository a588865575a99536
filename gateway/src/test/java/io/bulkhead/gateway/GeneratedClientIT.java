package io.bulkhead.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** OpenAPI Generator validates the served document and turns it into a Java client, which must work unchanged. */
class GeneratedClientIT extends GatewayTestBase {
    private static final Path GENERATOR_JAR = Path.of("target/dependency/openapi-generator-cli.jar");
    private static final Path PROGRAM_SOURCE = Path.of("src/test/resources/FlowLifeCycle.java");

    @TempDir
    Path outputDirectory;

    @Test
    void generatedClientCreatesModifiesAndDeletesFlow() throws Exception {
        generateClient(
                cluster.sendRequest(0, "", "GET", "/openapi.json", "").raw().body());
        compileProgram();

        try (URLClassLoader loader =
                new URLClassLoader(new URL[] {outputDirectory.toUri().toURL()})) {
            Runnable installFlow = () -> cluster.installFlows(List.of("f1"));
            Callable<?> program = (Callable<?>) loader.loadClass("FlowLifeCycle")
                    .getConstructors()[0]
                    .newInstance(cluster.getUrl(0), TestCluster.ADMIN_TOKEN, cluster.createSslContext(), installFlow);
            assertThat(program.call())
                    .isEqualTo(List.of(
                            "installed over [west, east]",
                            "pending with 512",
                            "status 404",
                            "4 changes",
                            "3 links",
                            "protocol 50"));
        }
    }

    private void generateClient(String document) throws IOException, InterruptedException {
        Path documentFile = Files.writeString(outputDirectory.resolve("openapi.json"), document);
        Process generator = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-jar",
                        GENERATOR_JAR.toString(),
                        "generate",
                        "--generator-name=java",
                        "--library=native",
                        "--additional-properties=useJakartaEe=true,openApiNullable=false",
                        "--input-spec=" + documentFile,
                        "--output=" + outputDirectory)
                .redirectErrorStream(true)
                .start();
        String output = new String(generator.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(generator.waitFor()).as(output).isZero();
    }

    private void compileProgram() throws IOException {
        List<String> arguments =
                new ArrayList<>(List.of("-proc:none", "-d", outputDirectory.toString(), PROGRAM_SOURCE.toString()));
        try (Stream<Path> files = Files.walk(outputDirectory.resolve("src/main/java"))) {
            files.filter(Files::isRegularFile).forEach(file -> arguments.add(file.toString()));
        }
        ByteArrayOutputStream errors = new ByteArrayOutputStream();
        int exitCode = ToolProvider.getSystemJavaCompiler().run(null, null, errors, arguments.toArray(String[]::new));
        assertThat(exitCode).as(errors.toString(StandardCharsets.UTF_8)).isZero();
    }
}
