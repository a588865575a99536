package io.bulkhead.cli.api;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.EnumNames;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.MatchFields;
import io.bulkhead.model.Protection;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A flow specification on the command line. */
final class FlowSpecOptions {
    @Parameters(index = "0", paramLabel = "ID", description = "The flow's ID.")
    private String id;

    @Option(names = "--source", required = true, paramLabel = "ENDPOINT", description = "Where packets enter.")
    private String source;

    @Option(names = "--destination", paramLabel = "ENDPOINT", description = "Where packets leave.")
    private String destination = "";

    @Option(
            names = "--destinations",
            split = ",",
            paramLabel = "ENDPOINT",
            description = "In place of --destination: up to 16 receivers of an Ethernet stream or of IP multicast.")
    private List<String> destinations = List.of();

    @Mixin
    private MatchOptions match;

    @Option(names = "--bandwidth-kbps", required = true, paramLabel = "N", description = "Reserved on every link.")
    private int bandwidthKbps;

    @Option(names = "--max-latency-us", required = true, paramLabel = "N", description = "The bound for each path.")
    private int maxLatencyUs;

    @Option(names = "--priority", paramLabel = "0..7", description = "7 is restored first (default: 0).")
    private int priority;

    @Option(
            names = "--diversity",
            split = "[,|]",
            splitSynopsisLabel = ",",
            paramLabel = "KIND",
            description = "Add a standby path that shares no link, node, srlg or domain.")
    private List<String> diversity = new ArrayList<>();

    @Option(
            names = "--exclude-domains",
            split = "[,|]",
            splitSynopsisLabel = ",",
            paramLabel = "DOMAIN",
            description = "Domains that no path may enter.")
    private List<String> excludedDomains = new ArrayList<>();

    @Option(names = "--bidirectional", description = "Also carry the replies, on the same links.")
    private boolean isBidirectional;

    @Option(
            names = "--diversity-group",
            paramLabel = "NAME",
            description = "Share no link, SRLG or transit switch with the other flows of this group.")
    private String diversityGroup = "";

    @Option(names = "--pinned", description = "Never reroute the flow; only switch between its own two paths.")
    private boolean isPinned;

    @Option(
            names = "--preemptible",
            description = "Give the flow's capacity to one of higher priority that has no other path.")
    private boolean isPreemptible;

    @Option(
            names = "--protection",
            paramLabel = "restoration|one_plus_one",
            description = "With one_plus_one, two disjoint paths carry every packet, and both copies are delivered.")
    private String protection = "restoration";

    @Option(names = "--description", paramLabel = "TEXT", description = "Up to 200 characters, for operators.")
    private String description = "";

    FlowSpec createSpec() {
        FlowSpec.Builder spec = FlowSpec.newBuilder()
                .setId(id)
                .setSource(source)
                .setDestination(destination)
                .addAllDestinations(destinations)
                .setBandwidthKbps(bandwidthKbps)
                .setMaxLatencyUs(maxLatencyUs)
                .setPriority(priority)
                .setBidirectional(isBidirectional)
                .setDiversityGroup(diversityGroup)
                .setPinned(isPinned)
                .setPreemptible(isPreemptible)
                .setDescription(description)
                .setProtection(EnumNames.parseName(Protection.class, "protection", protection))
                .addAllExcludeDomains(excludedDomains);
        diversity.forEach(kind -> spec.addDiversity(EnumNames.parseName(Diversity.class, "diversity", kind)));
        return MatchFields.completeSpec(spec, match.getFields());
    }
}
