package io.bulkhead.lab.generate;

import io.bulkhead.lab.workload.Scenario;
import io.bulkhead.lab.workload.Workload;
import io.bulkhead.lab.workload.WorkloadFiles;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * A workload with its scenarios.
 *
 * @param affectedFlowCount how many flows have a path of least latency through the long-haul SRLG
 */
public record GeneratedWorkload(Workload workload, List<Scenario> scenarios, int affectedFlowCount) {
    public Scenario getScenario(String name) {
        return scenarios.stream()
                .filter(scenario -> scenario.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("there is no scenario \"" + name + "\""));
    }

    /** Writes the workload to {@code directory}, which must be absent or empty. */
    public void write(Path directory) throws IOException {
        Files.createDirectories(directory);
        try (Stream<Path> files = Files.list(directory)) {
            if (files.findAny().isPresent()) {
                throw new IOException("output directory " + directory + " is not empty");
            }
        }
        WorkloadFiles.write(workload, directory);
        WorkloadFiles.writeScenarios(scenarios, directory);
    }

    public long countCutDomains() {
        Network network = workload.network();
        return getCutLinks().stream()
                .flatMap(link -> Stream.of(link.a(), link.b()))
                .map(id -> network.getSwitch(id).domain())
                .distinct()
                .count();
    }

    public String formatSummary() {
        Network network = workload.network();
        return String.format(
                Locale.ROOT,
                "%,d domains, %,d switches, %,d links, %,d endpoints, %,d flows, %d scenarios.%n"
                        + "Cutting %s fails %,d links in %,d domains and affects about %,d flows.",
                network.domains().size(),
                network.switches().size(),
                network.links().size(),
                network.endpoints().size(),
                workload.flows().size(),
                scenarios.size(),
                WorkloadGenerator.LONG_HAUL_SRLG,
                getCutLinks().size(),
                countCutDomains(),
                affectedFlowCount);
    }

    private List<Link> getCutLinks() {
        return workload.network().getSrlgLinks(WorkloadGenerator.LONG_HAUL_SRLG);
    }
}
