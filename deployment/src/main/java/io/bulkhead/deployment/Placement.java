package io.bulkhead.deployment;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.Locale;

/**
 * Where a replica or a gateway runs.
 *
 * @param site empty if the deployment names none
 */
public record Placement(String process, String host, String site) {
    /** Returns the name in lower case, so that two spellings of one site do not look redundant. */
    public static String parseSite(String text) {
        if (!text.matches("\\w[\\w.-]*")) {
            throw new IllegalArgumentException("site '" + text
                    + "' must consist of letters, digits, '_', '.' and '-', and begin with none of the last two");
        }
        return text.toLowerCase(Locale.ROOT);
    }

    /** A host without a site is lost alone. */
    @JsonIgnore
    public String getSiteOrHost() {
        return site.isEmpty() ? host : site;
    }
}
