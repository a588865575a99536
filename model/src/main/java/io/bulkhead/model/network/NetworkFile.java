package io.bulkhead.model.network;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bulkhead.model.io.JsonFields;
import io.bulkhead.model.io.JsonFiles;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The {@code network.json} format. */
public final class NetworkFile {
    /** One minute. A path of 35 such links still fits in an int. */
    private static final int MAX_LATENCY_US = 60_000_000;

    private static final double MIN_CAPACITY_MBPS = 0.001;
    private static final double MAX_CAPACITY_MBPS = 1e9;

    /** The parent keeps the audit log in memory. */
    private static final int MAX_AUDIT_LOG_MIB = 256;

    private static final int MIN_HOST_MTU = 576;
    private static final int MAX_HOST_MTU = 9_216;

    private static final List<String> DOMAIN_KINDS = List.of("substation", "carrier");

    private NetworkFile() {}

    /**
     * Reads {@code file}, or its gzip-compressed form with {@code .gz} appended.
     *
     * @throws IllegalArgumentException if the content is invalid; the message names the field and value
     */
    public static Network read(Path file) throws IOException {
        return read(file, false);
    }

    /** As {@link #read}, but flows may reserve all of a {@code capacity_mbps} without {@code reservable_mbps}: the link gets faster. */
    public static Network readWorkload(Path file) throws IOException {
        return read(file, true);
    }

    private static Network read(Path file, boolean isWorkload) throws IOException {
        return JsonFiles.readObject(file, fields -> {
            fields.checkFieldNames(
                    "domains", "switches", "links", "endpoints", "plan_budget", "audit_log_mib", "host_mtu");
            Network network = parseElements(fields, isWorkload);
            if (fields.has("plan_budget")) {
                network = network.withPlanBudget(fields.getInt("plan_budget", 0, Network.MAX_PLAN_BUDGET));
            }
            if (fields.has("host_mtu")) {
                network = network.withHostMtu(fields.getInt("host_mtu", MIN_HOST_MTU, MAX_HOST_MTU));
            }
            return fields.has("audit_log_mib")
                    ? network.withAuditLogMib(fields.getInt("audit_log_mib", 1, MAX_AUDIT_LOG_MIB))
                    : network;
        });
    }

    /** Writes {@code network} with its assigned numbers, compressed if the name of {@code file} ends in .gz. */
    public static void write(Network network, Path file) throws IOException {
        JsonFiles.writeObject(file, formatNetwork(network));
    }

    /** As {@link #write}, for {@link #readWorkload}. */
    public static void writeWorkload(Network network, Path file) throws IOException {
        JsonFiles.writeObject(file, formatNetwork(network, true));
    }

    public static ObjectNode formatNetwork(Network network) {
        return formatNetwork(network, false);
    }

    private static ObjectNode formatNetwork(Network network, boolean isWorkload) {
        ObjectNode root = JsonNodeFactory.instance.objectNode();
        addAll(root.putArray("domains"), network.domains(), NetworkFile::formatDomain);
        addAll(root.putArray("switches"), network.switches(), NetworkFile::formatSwitch);
        addAll(root.putArray("links"), network.links(), (link, json) -> formatLink(link, isWorkload, json));
        addAll(root.putArray("endpoints"), network.endpoints(), EndpointJson::formatEndpoint);
        if (network.auditLogMib() != 0) {
            root.put("audit_log_mib", network.auditLogMib());
        }
        if (network.hostMtu() != Network.DEFAULT_HOST_MTU) {
            root.put("host_mtu", network.hostMtu());
        }
        network.planBudget().ifPresent(budget -> root.put("plan_budget", budget));
        return root;
    }

    private static Network parseElements(JsonFields fields, boolean isWorkload) {
        ElementErrors errors = new ElementErrors();
        List<Domain> domains = parseArray(fields, "domains", NetworkFile::parseDomain, errors);
        List<Switch> switches = parseArray(fields, "switches", NetworkFile::parseSwitch, errors);
        // Otherwise each reference to an invalid domain or switch would be reported too.
        boolean canCheckReferences = errors.isEmpty();
        List<Link> links = parseArray(fields, "links", link -> parseLink(link, isWorkload), errors);
        List<Endpoint> endpoints = parseArray(fields, "endpoints", EndpointJson::parseEndpoint, errors);
        if (canCheckReferences && !errors.isEmpty()) {
            errors.runCheck("", () -> new Network(domains, switches, links, endpoints));
        }
        errors.throwIfAny();
        return new Network(domains, switches, links, endpoints);
    }

    /** Returns the valid elements. */
    private static <T> List<T> parseArray(
            JsonFields fields, String name, Function<JsonFields, T> parser, ElementErrors errors) {
        List<T> elements = new ArrayList<>();
        int index = 0;
        for (JsonFields element : fields.getObjects(name, Function.identity())) {
            errors.runCheck(name + "[" + index++ + "]: ", () -> elements.add(parser.apply(element)));
        }
        return elements;
    }

    private static Domain parseDomain(JsonFields fields) {
        fields.checkFieldNames("id", "region", "kind");
        String kind = fields.has("kind") ? fields.getString("kind").toLowerCase(Locale.ROOT) : null;
        if (kind != null && !DOMAIN_KINDS.contains(kind)) {
            throw fields.reject("kind", "one of " + DOMAIN_KINDS);
        }
        return new Domain(fields.getString("id"), fields.findString("region"), kind);
    }

    private static Switch parseSwitch(JsonFields fields) {
        fields.checkFieldNames("id", "domain", "datapath_id", "latitude", "longitude");
        Location location = fields.has("latitude") || fields.has("longitude")
                ? new Location(fields.getDouble("latitude", -90, 90), fields.getDouble("longitude", -180, 180))
                : null;
        return new Switch(fields.getString("id"), fields.getString("domain"), parseDatapathId(fields), location);
    }

    /** Accepts a JSON integer, or hexadecimal text as switches print it. */
    private static long parseDatapathId(JsonFields fields) {
        if (!fields.has("datapath_id")) {
            return Network.UNASSIGNED;
        }
        if (!fields.getNode("datapath_id").isTextual()) {
            return fields.getLong("datapath_id", 1, Long.MAX_VALUE);
        }
        String digits = fields.getString("datapath_id").replaceAll("^0[xX]|:", "");
        if (!digits.matches("\\p{XDigit}{1,16}") || digits.matches("0+")) {
            throw fields.reject("datapath_id", "a positive integer, or a string of up to 16 hexadecimal digits");
        }
        return HexFormat.fromHexDigitsToLong(digits);
    }

    private static Link parseLink(JsonFields fields, boolean isWorkload) {
        fields.checkFieldNames(
                "id", "a", "b", "latency_us", "capacity_mbps", "reservable_mbps", "srlgs", "a_port", "b_port");
        long capacityKbps = parseRateKbps(fields, "capacity_mbps");
        long reservableKbps = LinkCapacities.computeDefaultReservableKbps(capacityKbps);
        if (fields.has("reservable_mbps")) {
            reservableKbps = parseRateKbps(fields, "reservable_mbps");
            if (reservableKbps > capacityKbps) {
                throw fields.reject("reservable_mbps", "at most capacity_mbps=" + formatMbps(capacityKbps));
            }
        } else if (isWorkload) {
            reservableKbps = capacityKbps;
            capacityKbps = LinkCapacities.computeCapacityKbps(reservableKbps);
        }
        return new Link(
                fields.getString("id"),
                fields.getString("a"),
                fields.getString("b"),
                fields.getInt("latency_us", 0, MAX_LATENCY_US),
                capacityKbps,
                reservableKbps,
                fields.getStrings("srlgs"),
                parsePort(fields, "a_port"),
                parsePort(fields, "b_port"));
    }

    private static long parseRateKbps(JsonFields fields, String name) {
        return Math.round(fields.getDouble(name, MIN_CAPACITY_MBPS, MAX_CAPACITY_MBPS) * 1000);
    }

    public static BigDecimal formatMbps(long kbps) {
        return BigDecimal.valueOf(kbps).divide(BigDecimal.valueOf(1000));
    }

    static int parsePort(JsonFields fields, String name) {
        return fields.has(name) ? fields.getInt(name, 1, Integer.MAX_VALUE) : Network.UNASSIGNED;
    }

    private static <T> void addAll(ArrayNode array, List<T> elements, BiConsumer<T, ObjectNode> formatter) {
        elements.forEach(element -> formatter.accept(element, array.addObject()));
    }

    private static void formatDomain(Domain domain, ObjectNode json) {
        json.put("id", domain.id()).put("region", domain.region()).put("kind", domain.kind());
        json.removeNulls();
    }

    private static void formatSwitch(Switch element, ObjectNode json) {
        json.put("id", element.id()).put("domain", element.domain());
        json.put("datapath_id", HexFormat.of().toHexDigits(element.datapathId()));
        Location location = element.location();
        if (location != null) {
            json.put("latitude", location.latitude()).put("longitude", location.longitude());
        }
    }

    private static void formatLink(Link link, boolean isWorkload, ObjectNode json) {
        json.put("id", link.id()).put("a", link.a()).put("b", link.b()).put("latency_us", link.latencyUs());
        // An omitted default follows a later edit of the capacity.
        boolean isDefault = link.hasDefaultReservableRate();
        json.put("capacity_mbps", formatMbps(isDefault && isWorkload ? link.reservableKbps() : link.capacityKbps()));
        if (!isDefault) {
            json.put("reservable_mbps", formatMbps(link.reservableKbps()));
        }
        json.put("a_port", link.portA()).put("b_port", link.portB());
        if (!link.srlgs().isEmpty()) {
            link.srlgs().forEach(json.putArray("srlgs")::add);
        }
    }
}
