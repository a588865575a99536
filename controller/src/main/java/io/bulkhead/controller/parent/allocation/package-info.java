/**
 * Gives out capacity: runs every negotiation of a parent or region in the order of rank, and watches the refused ones.
 *
 * <p>A flow that lacks paths has one demand. Its rank is its urgency, and then its priority. The urgencies are, in
 * order: no usable path, one of two lost, new or changed, refused, and moved by an operator. Of equal repairs the
 * narrowest is first. A diverse flow without any path gets one at its own rank, and its standby in a second update.
 * Only a window of demands is negotiated at a time, apart from disconnected flows, and retries take what repairs leave.
 *
 * <p>A search counts less urgent holds as free, and their demands are revoked and search again. Nothing committed is
 * displaced here. A demand that has all its legs is granted unless more urgent, unresolved demands exceed the free
 * bandwidth beside one of its holds. That wait is bounded by a deadline, and so is the time for which one demand delays
 * others. A repair's wait counts from its latest failure, and ends up to a quarter sooner if the lag of most children leaves it too little time for its remaining
 * rounds. A standby has fewer of those than a first path, and so waits longer. A demand keeps one account for each child, of its late answers, repeated rounds and revoked holds, so a liar
 * has one deadline however it combines its delays. The wait for a grant is no part of that account. {@code revocation.pml} checks the rules with Spin.
 *
 * <p>A refusal keeps what its search met: full boundary links, and the children's corrections with the conditions that
 * they test. When one lapses, the search is repeated locally, and only a candidate starts a new negotiation. So it
 * is when a drain or an exclusion ends. Other flows borrow the corrections if they can use no link that the lender could
 * not. Refusals also expire, because a domain may have lied. A refusal is provisional, and not shown, while holds that it may have
 * met can still be released, or while a child that it may need is failing over.
 */
package io.bulkhead.controller.parent.allocation;
