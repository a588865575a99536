package io.bulkhead.model;

import io.bulkhead.model.match.MatchRules;
import java.util.List;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** The rules for a flow specification that hold in every network. */
public final class FlowSpecs {
    /** Every request for a member names the legs of all others, and few sites have more disjoint exits than this. */
    public static final int MAX_GROUP_MEMBER_COUNT = 8;

    /** 1 Tbit/s. The sum of two bandwidths fits in an {@code int}; longer sums need a {@code long}. */
    public static final int MAX_BANDWIDTH_KBPS = 1_000_000_000;

    /** 1,000 s. The sum of two latency bounds fits in an {@code int}. */
    public static final int MAX_LATENCY_US = 1_000_000_000;

    public static final int MAX_PRIORITY = 7;
    public static final int MAX_PORT = 65_535;
    public static final int MAX_EXCLUDED_DOMAIN_COUNT = 256;
    public static final int MAX_DESCRIPTION_LENGTH = 200;

    private static final Pattern ID_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");
    private static final Pattern LINE_BREAK_OR_TAB = Pattern.compile("[\\v\\t]+");
    private static final Pattern SURROUNDING_SPACE = Pattern.compile("^\\h+|\\h+$");
    private static final Pattern CONTROL_OR_SURROGATE = Pattern.compile("[\\p{Cc}\\p{Cs}]");

    private FlowSpecs() {}

    /**
     * Returns {@code spec} with its lists sorted and distinct and its description on one line, so that equal requests compare equal.
     *
     * @throws InvalidFieldException that names every invalid field
     */
    public static FlowSpec validate(FlowSpec spec) {
        return validate(spec, new FieldErrors());
    }

    /** As {@link #validate(FlowSpec)}, after a parser has collected {@code errors}. */
    static FlowSpec validate(FlowSpec request, FieldErrors errors) {
        errors.runCheck(() -> validateId("id", request.getId()));
        errors.runCheck(() -> validateId("source", request.getSource()));
        Receivers.checkSpec(request, errors);
        FlowSpec spec = normalizeDescription(MatchRules.checkSpec(request, errors), errors);
        errors.checkRange("bandwidth_kbps", spec.getBandwidthKbps(), 1, MAX_BANDWIDTH_KBPS);
        errors.checkRange("max_latency_us", spec.getMaxLatencyUs(), 1, MAX_LATENCY_US);
        errors.checkRange("priority", spec.getPriority(), 0, MAX_PRIORITY);
        if (spec.getDiversityList().contains(Diversity.UNRECOGNIZED)) {
            errors.addError("diversity", spec.getDiversityValueList().toString(), "contains an unknown rule");
        }
        if (spec.getExcludeDomainsCount() > MAX_EXCLUDED_DOMAIN_COUNT) {
            errors.addError(
                    "exclude_domains",
                    String.join("|", spec.getExcludeDomainsList()),
                    "must have at most " + MAX_EXCLUDED_DOMAIN_COUNT + " entries");
        }
        errors.runCheck(() -> spec.getExcludeDomainsList().forEach(domain -> validateId("exclude_domains", domain)));
        if (!spec.getDiversityGroup().isEmpty()) {
            errors.runCheck(() -> validateId("diversity_group", spec.getDiversityGroup()));
        }
        if (spec.getPreemptible() && spec.getPinned()) {
            errors.addError("preemptible", "true", "must be false with pinned, since a pinned flow keeps its paths");
        }
        if (spec.getProtection() == Protection.UNRECOGNIZED) {
            errors.addError(
                    "protection", String.valueOf(spec.getProtectionValue()), "must be restoration or one_plus_one");
        }
        errors.throwIfAny();
        if (isDuplicated(spec) && spec.getDiversityCount() == 0) {
            return validate(spec.toBuilder().addDiversity(Diversity.LINK).build());
        }
        if (isStrictlyIncreasing(spec.getDestinationsList())
                && isStrictlyIncreasing(spec.getDiversityList())
                && isStrictlyIncreasing(spec.getExcludeDomainsList())) {
            return spec;
        }
        return spec.toBuilder()
                .clearDestinations()
                .addAllDestinations(new TreeSet<>(spec.getDestinationsList()))
                .clearDiversity()
                .addAllDiversity(new TreeSet<>(spec.getDiversityList()))
                .clearExcludeDomains()
                .addAllExcludeDomains(new TreeSet<>(spec.getExcludeDomainsList()))
                .build();
    }

    private static FlowSpec normalizeDescription(FlowSpec spec, FieldErrors errors) {
        String text = spec.getDescription();
        if (text.isEmpty()) {
            return spec;
        }
        if (text.codePointCount(0, text.length()) > MAX_DESCRIPTION_LENGTH) {
            errors.addError("description", text, "must have at most " + MAX_DESCRIPTION_LENGTH + " characters");
            return spec;
        }
        String line = LINE_BREAK_OR_TAB.matcher(text).replaceAll(" ");
        if (CONTROL_OR_SURROGATE.matcher(line).find()) {
            errors.addError("description", text, "must not have a control character or an unpaired surrogate");
        }
        return spec.toBuilder()
                .setDescription(SURROUNDING_SPACE.matcher(line).replaceAll(""))
                .build();
    }

    /** Returns whether both paths of the flow carry every packet. */
    public static boolean isDuplicated(FlowSpec spec) {
        return spec.getProtectionValue() == Protection.ONE_PLUS_ONE_VALUE;
    }

    /** Returns {@code value} if it is a valid ID, or throws an error about {@code field}. */
    public static String validateId(String field, String value) {
        if (!ID_PATTERN.matcher(value).matches()) {
            throw new InvalidFieldException(field, value, value.isEmpty() ? "is required" : "must match " + ID_PATTERN);
        }
        return value;
    }

    private static <T extends Comparable<T>> boolean isStrictlyIncreasing(List<T> values) {
        for (int index = 1; index < values.size(); index++) {
            if (values.get(index - 1).compareTo(values.get(index)) >= 0) {
                return false;
            }
        }
        return true;
    }
}
