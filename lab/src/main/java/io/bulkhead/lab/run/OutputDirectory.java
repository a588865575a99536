package io.bulkhead.lab.run;

import io.bulkhead.lab.process.Directories;
import io.bulkhead.lab.workload.Scenario;
import io.bulkhead.lab.workload.Workload;
import io.bulkhead.lab.workload.WorkloadFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The evidence of one run, with its logs, metrics, resource samples and report. */
public record OutputDirectory(Path root) {
    /** Marks a directory as the output of an earlier run, whose entries the next run may replace. */
    private static final String MARKER_FILE = ".bulkhead-run";

    private static final List<String> ENTRIES = List.of(
            "events.jsonl",
            "requests.jsonl",
            "states.jsonl",
            "paths.jsonl",
            "packets.jsonl",
            "resources.jsonl",
            "measures.json",
            "report.txt",
            "restoration.svg",
            "logs",
            "metrics",
            "cluster",
            "workload");

    /** Creates {@code root}, or clears an earlier run from it. Never replaces a file that is not the lab's. */
    public static OutputDirectory prepare(Path root) throws IOException {
        Path marker = Files.createDirectories(root).resolve(MARKER_FILE);
        for (String name : ENTRIES) {
            if (Files.exists(marker)) {
                Directories.deleteTree(root.resolve(name));
            } else if (Files.exists(root.resolve(name))) {
                throw new IOException(
                        "output directory " + root + " contains " + name + ", which the lab did not write");
            }
        }
        Files.write(marker, new byte[0]);
        return new OutputDirectory(root);
    }

    /** Saves generated inputs under {@code workload/}, so that the run can be repeated and judged again. */
    public void saveWorkload(Workload workload, Scenario scenario) throws IOException {
        Path directory = root.resolve("workload");
        WorkloadFiles.write(workload, directory);
        WorkloadFiles.writeScenarios(List.of(scenario), directory);
    }

    /** Holds the deployment while it runs. It is here because the temporary directory may not be on a real disk. */
    Path getClusterDirectory() {
        return root.resolve("cluster");
    }

    Path getLogDirectory() {
        return root.resolve("logs");
    }

    Path getMetricsDirectory() {
        return root.resolve("metrics");
    }

    Path getResourcesFile() {
        return root.resolve("resources.jsonl");
    }

    Path getReportFile() {
        return root.resolve("report.txt");
    }
}
