/**
 * A peer's side of a session with the parent group: it signs what it sends, and accepts a message only once two replicas
 * have sent the same bytes.
 */
package io.bulkhead.attestation;
