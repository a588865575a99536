package io.bulkhead.cli.lab;

import io.bulkhead.lab.generate.TopologyOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The size of a generated topology. */
final class SizeOptions {
    private static final int SWITCHES_PER_DOMAIN = 150;

    @Option(names = "--domains", paramLabel = "N", description = "Domains, a fifth of them carriers (default: 40).")
    private int domainCount = 40;

    @Option(names = "--switches", paramLabel = "N", description = "Switches in all (default: 150 per domain).")
    private @Nullable Integer switchCount;

    @Option(
            names = "--areas",
            paramLabel = "N",
            description =
                    "Adjacent areas of 1,200 by 800 km, each with its own control centers and fiber cut (default: 1).")
    private int areaCount = 1;

    @Option(names = "--regions", paramLabel = "N", description = "Regions in all, for three tiers (default: none).")
    private int regionCount;

    TopologyOptions getSize() {
        return new TopologyOptions(
                domainCount,
                switchCount == null ? SWITCHES_PER_DOMAIN * domainCount : switchCount,
                areaCount,
                regionCount);
    }
}
