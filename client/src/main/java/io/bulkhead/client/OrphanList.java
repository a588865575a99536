package io.bulkhead.client;

import java.util.List;

/**
 * The present orphans, in order of their matches.
 *
 * @param unreadDomains the domains and regions with switches that may have further orphans
 */
public record OrphanList(List<Orphan> orphans, List<String> unreadDomains) {}
