package io.bulkhead.routing;

import io.bulkhead.protocol.LegAnswer;
import java.util.List;

/**
 * The answer to a request, and the legs that the caller must hold for it; none for a rejection.
 *
 * @param reverseLegs for a bidirectional request, each of {@code legs} reversed; otherwise empty
 */
public record LegOffer(LegAnswer answer, List<Leg> legs, List<Leg> reverseLegs) {
    public LegOffer(LegAnswer answer, List<Leg> legs) {
        this(answer, legs, List.of());
    }
}
