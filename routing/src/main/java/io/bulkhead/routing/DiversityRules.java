package io.bulkhead.routing;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import java.util.Locale;
import java.util.stream.Collectors;

/** What two paths may not share, besides links. */
public record DiversityRules(boolean node, boolean srlg, boolean domain) {
    public static DiversityRules of(FlowSpec spec) {
        int mask = 0;
        for (int index = 0; index < spec.getDiversityCount(); index++) {
            mask |= 1 << spec.getDiversityValue(index);
        }
        return new DiversityRules(
                (mask & 1 << Diversity.NODE_VALUE) != 0,
                (mask & 1 << Diversity.SRLG_VALUE) != 0,
                (mask & 1 << Diversity.DOMAIN_VALUE) != 0);
    }

    /** Returns the flow's diversity as an operator writes it, such as {@code node|srlg}. */
    public static String formatDiversity(FlowSpec spec) {
        return spec.getDiversityList().stream()
                .map(diversity -> diversity.name().toLowerCase(Locale.ROOT))
                .collect(Collectors.joining("|"));
    }
}
