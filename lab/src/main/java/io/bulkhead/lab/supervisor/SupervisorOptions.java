package io.bulkhead.lab.supervisor;

import io.bulkhead.lab.cluster.SwitchKind;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What {@code lab up} asks of the supervisor.
 *
 * @param workloadDirectory an absolute path
 * @param host the host whose share to start; null for the first
 * @param isolatableGroups for a new deployment; empty for the default
 */
public record SupervisorOptions(
        String workloadDirectory,
        @Nullable String host,
        boolean loadFlows,
        Set<String> isolatableGroups,
        SwitchKind switchKind) {}
