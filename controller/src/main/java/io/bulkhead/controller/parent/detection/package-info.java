/**
 * Counter comparisons and latency audits. They submit events to the update engine, and change no flow.
 *
 * <p><b>Counters.</b> Each domain counts the packets of a route that enter it, and the source those that leave. All
 * pairs are compared, so one domain cannot hide a loss from those around it. A route whose counters drift apart in the
 * periodic sweeps gets a check: a read, a probe through the route's own queues, and another read. Each set of domains
 * has a check of its own, so a liar's routes cannot starve others. A probe carries random bits of its source, of which
 * the parent knows only a hash until they arrive, so no parent replica can help a domain to send it on early. OpenFlow
 * does not say how old a count is, so an age marker, which only a meter counts, precedes each read. Old counters thus
 * delay a finding, and cannot cause one.
 *
 * <p><b>Proof of loss.</b> A missing packet counts against a domain once a later probe has arrived, or each child on
 * the route has answered pings. A domain answers only when its switches have and its links are not busy, which shows
 * that no older packet is queued. After a mere timeout the route is only impaired, since a stalled switch may still
 * have the packet: its flows move if they have better paths. No timeout alone shuts a route. Findings are logged, so
 * only a measurement ends them. No probe settles the packets of a region's inherited route, so it also takes 30 s of
 * upper bounds without growth for the end of a loss.
 *
 * <p><b>Blackholes.</b> When a route misses packets at a domain, its reference routes are checked at once: the busiest
 * through each of its ports, and between each two neighbours. The domain is excluded only if none delivers, and no set
 * of one or two other domains could have caused or invented those losses. Otherwise the routes that cross a liar
 * whichever set lies are impaired. Exclusions lengthen with each recurrence.
 *
 * <p><b>Latency.</b> The source sends a probe and pings its switch, and the destination times the probe from the answer
 * to its own ping, so a slow control connection can only shorten a sample. Both read all four parent replicas' clocks,
 * so the leader cannot hide a delay. An audit takes the lower quartile of its samples less their spread, which
 * discounts queues and busy machines. Adding half of the pings' round trip gives an estimate that may be too high,
 * which only sets {@code latency_unverified}.
 */
package io.bulkhead.controller.parent.detection;
