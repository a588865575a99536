package io.bulkhead.routing;

import io.bulkhead.model.Refusal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of routing a flow inside one domain.
 *
 * @param legs all paths that the flow should have: a kept survivor first, otherwise in order of latency. With a
 *     refusal, the survivor, else the best single path, else none
 * @param refusal null if {@code legs} are compliant
 */
public record LocalPlacement(List<Leg> legs, @Nullable Refusal refusal) {}
