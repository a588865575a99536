package io.bulkhead.routing;

import io.bulkhead.protocol.LegAnswer;
import java.util.List;

/** The answer to a request, and the legs that the caller must hold for it; none for a rejection. */
public record LegOffer(LegAnswer answer, List<Leg> legs) {}
