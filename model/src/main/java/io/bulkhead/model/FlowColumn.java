package io.bulkhead.model;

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

    private static final Pattern NON_ALPHANUMERIC = Pattern.compile("[^a-z0-9]");

    /** 2.5, 2,5 and 0.256, but not 1.500, whose separator may be that of thousands. */
    private static final Pattern DECIMAL = Pattern.compile("(?![1-9]\\d{0,2}[.,]\\d{3}$)\\d{1,10}([.,]\\d{1,9})?");

    private static final Map<String, FlowColumn> BY_HEADING = indexHeadings();

    /** Words for each optional rule that are too far from its name for the edit distance. The first match counts. */
    private static final List<Map.Entry<String, Pattern>> RULE_KEYWORDS = List.of(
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
        String normalized = normalizeHeading(heading);
        for (Map.Entry<String, Pattern> rule : RULE_KEYWORDS) {
            String name = normalizeHeading(rule.getKey());
            if (rule.getValue().matcher(normalized).find()
                    || new LevenshteinDistance(name.length() / 3).apply(name, normalized) >= 0) {
                return FlowField.findField(rule.getKey());
            }
        }
        return null;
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
