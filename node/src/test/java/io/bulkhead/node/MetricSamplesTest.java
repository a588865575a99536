package io.bulkhead.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MetricSamplesTest {
    private static final Pattern NAME_IN_SOURCE = Pattern.compile("\"(bulkhead_\\w+)");

    @Test
    void everyMetricOfAReplicaHasAHelpText() throws IOException {
        MetricSamples samples = new MetricSamples();
        listNamesInSources("controller", "replay", "node").forEach(name -> samples.accept(name, 0));

        assertThat(samples.toSnapshots())
                .isNotEmpty()
                .filteredOn(snapshot -> snapshot.getMetadata().getHelp() == null)
                .map(snapshot -> snapshot.getMetadata().getName())
                .as("metrics that metric-help.properties lacks")
                .isEmpty();
    }

    @Test
    void alertRulesUseOnlyMetricsThatAProcessServes() throws IOException {
        assertThat(findNames(Pattern.compile("(bulkhead_\\w+)"), Path.of("../monitoring/alerts.yml")))
                .isNotEmpty()
                .isSubsetOf(listNamesInSources("controller", "replay", "node", "gateway"));
    }

    private static Set<String> listNamesInSources(String... modules) throws IOException {
        Set<String> names = new TreeSet<>();
        for (String module : modules) {
            try (Stream<Path> files = Files.walk(Path.of("..", module, "src/main/java"))) {
                for (Path file : files.filter(Files::isRegularFile).toList()) {
                    findNames(NAME_IN_SOURCE, file).forEach(names::add);
                }
            }
        }
        return names;
    }

    private static Stream<String> findNames(Pattern pattern, Path file) throws IOException {
        return pattern.matcher(Files.readString(file)).results().map(match -> match.group(1));
    }
}
