package io.bulkhead.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Flows in order of ID.
 *
 * @param nextCursor selects the next page; null on the last one
 * @param sequence the events after this one cover every change that the page lacks
 */
public record FlowPage(List<Flow> flows, @Nullable String nextCursor, long sequence) {}
