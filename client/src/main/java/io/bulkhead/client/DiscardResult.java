package io.bulkhead.client;

import java.util.List;

/**
 * The IDs of a request to discard orphans, by their outcome.
 *
 * @param discarded those whose discard is durable
 * @param notFound those of no present orphan: it has ended, or has another version now
 */
public record DiscardResult(List<String> discarded, List<String> notFound) {}
