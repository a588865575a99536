package io.bulkhead.agreement;

import java.util.Map;

/**
 * What a recovering replica knows of its group's disks.
 *
 * @param disksByIndex a description of each, for the operator
 * @param needsConfirmation whether a peer that does not answer may have the only copy of a committed append
 */
public record RecoveryStatus(Map<Integer, String> disksByIndex, boolean needsConfirmation) {}
