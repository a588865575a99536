/**
 * Adopts what the switches forward and the log lacks.
 *
 * <p>Each logged batch raises the domain's generation, which every switch that it concerns confirms as its
 * {@code generation_id} before anything is acknowledged. A switch with a higher generation than the log's therefore
 * shows a loss. The leader then follows the labels of each hop and ingress entry to find the leg, and takes the rate
 * from the meter. The parent recognizes each flow by its match, and supplies the request.
 *
 * <p>A restarted switch has no generation, so without the parent a power loss of the whole domain looks like old disks.
 * A rule whose leg reaches a silent switch stays as it is until that one is read, and its own switch is written meanwhile.
 * Each leader starts its path versions at a random number, so they do not depend on the disks.
 */
package io.bulkhead.controller.domain.recovery;
