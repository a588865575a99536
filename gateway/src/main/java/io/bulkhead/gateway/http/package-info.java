/**
 * What all operations share: routing, authentication, limits, JSON and errors.
 *
 * <p>A request gets 429 at these limits:
 *
 * <ul>
 *   <li>A gateway has 2,048 requests, 64 MiB of bodies or 128 streams in progress. This applies to every request.
 *   <li>A gateway has 128 MiB of unread responses, or an eighth of its heap. This applies to reads above 256 KiB; at a
 *       quarter more, all reads and batches.
 *   <li>A listing, report or batch has waited 5 s for one of the 4 workers, of which a token gets 3.
 *   <li>A gateway has 32 logins in progress. This applies to logins.
 *   <li>A gateway has 2 availability reports of all flows in progress. This applies to such reports.
 *   <li>A gateway has 16 reads of the audit log in progress. This applies to such reads.
 *   <li>A gateway has 12 MiB of batches in progress. This applies to batches.
 *   <li>A gateway has 10,000 changes of batches at the parent, and either 40,000 more are queued or the batch has
 *       waited 2 s. This applies to batches.
 *   <li>The parent's backlog exceeds 50,000 flows and writes. This applies to batches that change or delete a stored
 *       flow.
 *   <li>It exceeds 200,000. This applies to all flow changes.
 *   <li>The responses of the last 15 minutes take 48 MiB: a minute, about 3 million accepted changes in batches, or
 *       250,000 similar rejections. This applies to batches.
 *   <li>They take 56 MiB: about 40,000 single changes a minute. This applies to all flow changes.
 *   <li>They take 64 MiB. This applies to every change.
 * </ul>
 *
 * <p>A gateway sends the parent one read of a drain or of the contingencies at a time, one what-if of a cut, 32 other
 * what-ifs and traces, and 16 reads of flow histories. The drains of each region have their own queue. Equal reads
 * share a turn, and one that gets no turn within 5 s gets 503.
 */
package io.bulkhead.gateway.http;
