package io.bulkhead.deployment;

import io.bulkhead.transport.Identity;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.ProcessBuilder.Redirect;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Brings replaced processes into service. Only the operator knows how to reach a host, so each step is a call of
 * {@code program ACTION HOST DIRECTORY}, with a process's directory in the master copy.
 */
public record ReplacementInstaller(Deployment deployment, String program, PrintWriter output) {
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(15);
    private static final long POLL_INTERVAL_MS = 250;

    /** Returns whether every step has succeeded, and all replicas of the groups of {@code replaced} are ready. */
    public boolean installProcesses(List<String> replaced, Duration timeout) throws IOException, InterruptedException {
        SiteLayout layout = SiteLayout.read(deployment);
        List<String> others = layout.listPlacements().stream()
                .map(Placement::process)
                .filter(process -> !replaced.contains(process))
                .toList();
        // The revocations first, so that no process accepts a replaced key and its successor together.
        output.println("Updating the addresses and revocations of " + others.size() + " processes.");
        boolean isUpdated = callInstaller("update", others, layout);
        output.println("Starting " + replaced.size() + " replacements.");
        boolean isStarted = callInstaller("start", replaced, layout);
        return waitUntilReady(replaced, layout, timeout) && isUpdated && isStarted;
    }

    private boolean waitUntilReady(List<String> replaced, SiteLayout layout, Duration timeout)
            throws IOException, InterruptedException {
        List<String> replicas = replaced.stream()
                .filter(ProcessNames::isReplica)
                .map(ProcessNames::getOwner)
                .distinct()
                .flatMap(group -> ProcessNames.getReplicaNames(group).stream())
                .toList();
        List<String> parents = ProcessNames.getReplicaNames(Identity.PARENT_GROUP);
        List<String> replacedParents =
                parents.stream().filter(replaced::contains).toList();
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        long reportNs = System.nanoTime() + REPORT_INTERVAL.toNanos();
        long forceNs = System.nanoTime();
        while (true) {
            Map<String, ControllerStatus> statuses = new GroupDiskQuery(deployment).fetchStatuses(replicas);
            List<String> unready = listUnready(replicas, statuses);
            if (unready.isEmpty()) {
                return true;
            }
            boolean isOverdue = System.nanoTime() - deadlineNs >= 0;
            if (isOverdue || System.nanoTime() - reportNs >= 0) {
                reportNs = System.nanoTime() + REPORT_INTERVAL.toNanos();
                output.println((isOverdue ? "Not ready: " : "Waiting for ") + String.join(", ", unready) + ".");
            }
            if (isOverdue) {
                return false;
            }
            if (replacedParents.size() > 1 && System.nanoTime() - forceNs >= 0 && isParentBlocked(parents, statuses)) {
                forceNs = System.nanoTime() + REPORT_INTERVAL.toNanos();
                callInstaller("force-recovery", replacedParents, layout);
            }
            Thread.sleep(POLL_INTERVAL_MS);
        }
    }

    /**
     * Two of the signatures of the last entry may be revoked now, and then no replica copies it unless it is forced to.
     * While all four answer, a forced recovery discards nothing.
     */
    private static boolean isParentBlocked(List<String> parents, Map<String, ControllerStatus> statuses) {
        return statuses.keySet().containsAll(parents)
                && statuses.values().stream().noneMatch(status -> parents.contains(status.name()) && status.ready());
    }

    private static List<String> listUnready(List<String> replicas, Map<String, ControllerStatus> statuses) {
        List<String> unready = new ArrayList<>();
        for (String replica : replicas) {
            ControllerStatus status = statuses.get(replica);
            if (status == null || !status.ready()) {
                unready.add(status == null ? replica + " (does not answer)" : replica);
            }
        }
        return unready;
    }

    private boolean callInstaller(String action, List<String> processes, SiteLayout layout) throws IOException {
        Map<String, String> failures =
                ParallelCalls.callAll(processes, process -> runProgram(action, layout.getPlacement(process)));
        failures.forEach((process, failure) -> output.println("'" + action + "' of " + process + " on "
                + layout.getPlacement(process).host() + " " + failure + "."));
        return failures.isEmpty();
    }

    /** Returns the failure, or null. */
    private @Nullable String runProgram(String action, Placement placement) throws IOException, InterruptedException {
        Process call = new ProcessBuilder(
                        program,
                        action,
                        placement.host(),
                        deployment.getProcess(placement.process()).path().toString())
                .redirectOutput(Redirect.INHERIT)
                .redirectError(Redirect.INHERIT)
                .start();
        call.getOutputStream().close();
        if (!call.waitFor(CALL_TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
            call.descendants().forEach(ProcessHandle::destroy);
            call.destroy();
            return "did not end within " + CALL_TIMEOUT.toSeconds() + " s";
        }
        return call.exitValue() == 0 ? null : "exited with " + call.exitValue();
    }
}
