package io.bulkhead.model;

import io.bulkhead.model.network.Addresses;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.commons.text.similarity.LevenshteinDistance;
import org.jspecify.annotations.Nullable;

/**
 * What a CSV heading names.
 *
 * @param exponent the power of ten that converts the heading's unit to the field's
 */
record FlowColumn(FlowField field, int exponent) {
    static final String COMMENT_PREFIX = "#";

    /** The keywords' patterns take quadratic time. */
    private static final int MAX_COMPARED_LENGTH = 200;

    private static final Pattern ENDPOINT_WORD = Pattern.compile("^(source|destination)");
    private static final Pattern NON_ALPHANUMERIC = Pattern.compile("[^a-z0-9]");

    /** 2.5, 2,5 and 0.256, but not 1.500, whose separator may be that of thousands. */
    private static final Pattern DECIMAL = Pattern.compile("(?![1-9]\\d{0,2}[.,]\\d{3}$)\\d{1,10}([.,]\\d{1,9})?");

    private static final Map<String, FlowColumn> BY_HEADING = indexHeadings();

    private static final String ADDRESS_WORD = "(prefix|pfx|subnet|net(work|mask)?$|cidr|addr|ip(s|v4)?$)";

    private static final Pattern DIVERSITY_LIST =
            Pattern.compile("(?i)(link|node|srlg|domain)([|,;\\s]+(link|node|srlg|domain)){0,3}");

    /** Words for each optional rule that are too far from its name for the edit distance. The first match counts. */
    private static final List<Map.Entry<String, Pattern>> RULE_KEYWORDS = List.of(
            Map.entry("ethernet.pcp", Pattern.compile("pcp|^cos$|8021p|dot1p|(vlan|user).*prio")),
            Map.entry("ethernet.vlan_id", Pattern.compile("vlan|^vid$|8021q|dot1q|^tag$")),
            Map.entry("ethernet.ether_type", Pattern.compile("eth.*type")),
            Map.entry("ethernet.destination_mac", Pattern.compile("mac(addr.*)?$")),
            Map.entry("group_ip", Pattern.compile("multicast|mcast|gro?u?p.*(ip|addr)")),
            Map.entry("destination_prefix", Pattern.compile("^(dest|dst|to|target|receiver).*" + ADDRESS_WORD)),
            Map.entry(
                    "source_prefix",
                    Pattern.compile(
                            "^(source|src|from|sender).*" + ADDRESS_WORD + "|prefix|subnet|cidr|^ip(v4|addr.*)?$")),
            Map.entry("allow_fragments", Pattern.compile("frag")),
            Map.entry("diversity_group", Pattern.compile("(div|disjoint|protect|redundan).*gro?u?p|^group$")),
            Map.entry("protection", Pattern.compile("protect|hitless|seamless")),
            Map.entry("diversity", Pattern.compile("divers|disjoint|redundan|standby|^div$")),
            Map.entry("exclude_domains", Pattern.compile("excl|avoid|forbid|^domains$")),
            Map.entry("bidirectional", Pattern.compile("bidi|duplex|twoway|both(way|dir)|^direction")),
            Map.entry("preemptible", Pattern.compile("preempt|bumpable")),
            Map.entry("priority", Pattern.compile("prio|^pri$")),
            Map.entry("pinned", Pattern.compile("pinn|^pin$")));

    static @Nullable FlowColumn findColumn(String heading) {
        // kBps and MB/s count bytes.
        return heading.contains("Bps") || heading.contains("B/") || heading.startsWith(COMMENT_PREFIX)
                ? null
                : BY_HEADING.get(normalizeHeading(heading));
    }

    /** Returns the optional field that an unknown {@code heading} probably stands for. */
    static @Nullable FlowField findSimilarRule(String heading) {
        String normalized = normalizeHeading(heading.substring(0, Math.min(heading.length(), MAX_COMPARED_LENGTH)));
        for (Map.Entry<String, Pattern> rule : RULE_KEYWORDS) {
            if (rule.getValue().matcher(normalized).find() || isMisspelling(normalized, rule.getKey())) {
                return FlowField.findField(rule.getKey());
            }
        }
        return null;
    }

    /** Returns the rules of which {@code cell} is a value that hardly anything else has. */
    static List<FlowField> listRulesOfValue(String cell) {
        List<String> names = List.of();
        String address = cell.split("/", 2)[0];
        if (DIVERSITY_LIST.matcher(cell).matches()) {
            names = List.of("diversity");
        } else if (Addresses.isIp(address)) {
            names = Addresses.isMulticastIp(Addresses.parseIp(address))
                    ? List.of("group_ip")
                    : List.of("source_prefix", "destination_prefix");
        }
        return names.stream().map(FlowField::findField).toList();
    }

    private static boolean isMisspelling(String normalizedHeading, String fieldName) {
        String name = normalizeHeading(fieldName.substring(fieldName.indexOf('.') + 1));
        // The distance is that of the last word: "Destination name" is no misspelling of destination_prefix.
        int maxDistance = ENDPOINT_WORD.matcher(name).replaceFirst("").length() / 3;
        return new LevenshteinDistance(maxDistance).apply(name, normalizedHeading) >= 0;
    }

    /** Returns the other headings of {@code field}, to append to its name in an error. */
    static String describeUnits(FlowField field) {
        return switch (field.getName()) {
            case "bandwidth_kbps" -> " (or Bandwidth with kbit/s, Mbit/s or Gbit/s, also written kbps or kb/s)";
            case "max_latency_us" -> " (or Max latency with us or ms)";
            default -> "";
        };
    }

    /** Returns {@code cell} in the field's unit. */
    String convertCell(String cell) {
        if (exponent == 0) {
            return cell;
        }
        if (!DECIMAL.matcher(cell).matches()) {
            throw new InvalidFieldException(
                    field.getName(), cell, "must be a number without a unit, and not ambiguous like 1.500 or 1,500");
        }
        return new BigDecimal(cell.replace(',', '.'))
                .movePointRight(exponent)
                .stripTrailingZeros()
                .toPlainString();
    }

    private static Map<String, FlowColumn> indexHeadings() {
        Map<String, FlowColumn> columns = new HashMap<>();
        for (FlowField field : FlowField.ALL) {
            columns.put(normalizeHeading(field.getName()), new FlowColumn(field, 0));
            if (field.getName().equals("max_latency_us")) {
                columns.put("maxlatencyms", new FlowColumn(field, 3));
            } else if (field.getName().equals("bandwidth_kbps")) {
                Map.of("kbits", 0, "kbs", 0, "mbps", 3, "mbits", 3, "mbs", 3, "gbps", 6, "gbits", 6, "gbs", 6)
                        .forEach((unit, exponent) -> columns.put("bandwidth" + unit, new FlowColumn(field, exponent)));
            }
        }
        return Map.copyOf(columns);
    }

    /** Makes "Max latency (µs)", with the micro sign or the Greek letter, equal to "max_latency_us". */
    private static String normalizeHeading(String heading) {
        String lowerCase =
                heading.toLowerCase(Locale.ROOT).replace('\u00b5', 'u').replace('\u03bc', 'u');
        return NON_ALPHANUMERIC.matcher(lowerCase).replaceAll("");
    }
}
