/**
 * The gateway's part of alarms. It derives the conditions of flows from its mirror, so that a storm costs the parent's
 * thread nothing. The parent raises, stores and clears the alarms.
 */
package io.bulkhead.gateway.alarm;
