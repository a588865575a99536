package io.bulkhead.cli.switchcheck;

import com.fasterxml.jackson.databind.JsonNode;
import io.bulkhead.model.network.NetworkFile;
import io.bulkhead.openflow.pipeline.LinkQueues;
import io.bulkhead.openflow.pipeline.Queues;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.projectfloodlight.openflow.types.MacAddress;

/** Compares the traffic control of one port's interface with {@link LinkQueues}. */
record QueueCheck(Host host, String name, long capacityKbps, boolean isPhysical, boolean isAccessPort, int hostMtu) {
    private static final Pattern CEILING = Pattern.compile(" ceil ([0-9.]+)([KMGT]?)bit ");

    /** tc prints only the leading digits of a rate. */
    private static final double RATE_TOLERANCE = 0.01;

    Optional<Fault> findFault(String subject) throws IOException {
        List<String> problems = listProblems();
        if (problems.isEmpty()) {
            return Optional.empty();
        }
        List<String> remedy = new ArrayList<>(List.of("tc qdisc del dev " + name + " root 2>/dev/null || true"));
        LinkQueues.createCommands(name, capacityKbps, isPhysical, createBuffer())
                .forEach(command -> remedy.add("tc " + command));
        return Optional.of(new Fault(subject, String.join("; ", problems), remedy));
    }

    private LinkQueues.Buffer createBuffer() {
        return isAccessPort
                ? LinkQueues.createAccessBuffer(capacityKbps, hostMtu)
                : LinkQueues.createLinkBuffer(capacityKbps);
    }

    private List<String> listProblems() throws IOException {
        Map<String, JsonNode> qdiscsByParent = new HashMap<>();
        host.readJson("tc", "-json", "qdisc", "show", "dev", name)
                .forEach(qdisc -> qdiscsByParent.put(qdisc.path("parent").asText("root"), qdisc));
        if (!isHtb(qdiscsByParent.get("root"), 1) || !isHtb(qdiscsByParent.get("1:1"), Queues.COUNT)) {
            return List.of("it has no priority queues, so any flow can delay or displace an urgent one");
        }
        // Before version 6.2, tc has no JSON for classes, and repeats a key in that of filters.
        String classes = host.readText("tc", "-details", "class", "show", "dev", name);
        String filters = host.readText("tc", "filter", "show", "dev", name, "parent", "10:");
        List<String> problems = new ArrayList<>();
        String shaper = findClass(classes, "1:1");
        if (Math.abs(parseCeilingKbps(shaper) - capacityKbps) > capacityKbps * RATE_TOLERANCE) {
            problems.add("its shaper's rate is not capacity_mbps=" + NetworkFile.formatMbps(capacityKbps)
                    + ", so reserved traffic waits or is dropped");
        }
        if (isPhysical && !(shaper.contains(" overhead 24 ") && shaper.contains(" mpu 84b"))) {
            problems.add(
                    "its shaper does not count Ethernet's framing, so short frames queue in the device without priority");
        }
        LinkQueues.Buffer expected = createBuffer();
        String size = expected.limit() + " " + expected.unit();
        for (int queueId = 0; queueId < Queues.COUNT; queueId++) {
            String classId = LinkQueues.getClassId(queueId);
            String queueClass = findClass(classes, classId);
            JsonNode buffer = qdiscsByParent.getOrDefault(classId, Host.MAPPER.missingNode());
            if (!queueClass.contains(" prio " + queueId + " ") || !queueClass.contains(" rate 1Tbit ")) {
                problems.add("queue " + queueId + " is not served in strict priority");
            } else if (!buffer.path("kind").asText().equals(expected.kind())) {
                problems.add("queue " + queueId + " is no " + expected.kind() + ", so it can drop permitted frames");
            } else if (buffer.at("/options/limit").asLong() < expected.limit()) {
                problems.add("queue " + queueId + " holds less than " + size + ", and drops permitted bursts");
            } else if (isAccessPort && buffer.at("/options/limit").asLong() > expected.limit()) {
                problems.add("queue " + queueId + " holds more than " + size
                        + ", and can fill the socket that all ports share");
            } else if (!LinkQueues.listAddresses(queueId).stream()
                    .allMatch(address -> hasFilter(filters, address, classId))) {
                problems.add("no filter selects queue " + queueId + " by its address");
            }
        }
        return problems;
    }

    private static boolean isHtb(@Nullable JsonNode qdisc, int defaultClass) {
        return qdisc != null
                && qdisc.path("kind").asText().equals("htb")
                && qdisc.at("/options/default").asText().equals("0x" + defaultClass);
    }

    private static String findClass(String classes, String classId) {
        return classes.lines()
                .filter(line -> line.startsWith("class htb " + classId + " "))
                .findAny()
                .orElse("");
    }

    private static double parseCeilingKbps(String shaper) {
        Matcher ceiling = CEILING.matcher(shaper);
        if (!ceiling.find()) {
            return 0;
        }
        int exponent = ceiling.group(2).isEmpty() ? -1 : "KMGT".indexOf(ceiling.group(2));
        return Double.parseDouble(ceiling.group(1)) * Math.pow(1000, exponent);
    }

    private static boolean hasFilter(String filters, MacAddress address, String classId) {
        String filter = "flowid %s [^\\n]*\\n +match %08x/0000ffff at -16\\n +match %08x/ffffffff at -12(?!\\n +match)"
                .formatted(classId, address.getLong() >>> Integer.SIZE, (int) address.getLong());
        return Pattern.compile(filter).matcher(filters).find();
    }
}
