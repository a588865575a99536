package io.bulkhead.deployment;

import io.bulkhead.deployment.ProcessReplacement.Move;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Moves all processes of lost sites to other hosts, in the master copy. It records its plan first, so it can be repeated. */
public record SiteRecovery(Deployment deployment) {
    /**
     * The content of {@code site-recovery.json}.
     *
     * @param applied whether the directories have their new keys and addresses
     */
    record Plan(Set<String> sites, List<Move> moves, boolean applied) {}

    /**
     * Returns the processes that have left {@code sites}.
     *
     * @param hosts where they may run, or null for the surviving hosts of their groups
     * @param isConfirmed whether a replica in {@code sites} may be running, and acknowledged requests may be lost
     */
    public List<String> moveProcesses(List<String> sites, @Nullable HostList hosts, boolean isConfirmed)
            throws IOException {
        Set<String> names =
                sites.stream().map(site -> site.toLowerCase(Locale.ROOT)).collect(Collectors.toSet());
        Path file = deployment.root().resolve("site-recovery.json");
        Plan plan = Files.exists(file) ? JsonFiles.read(file, Plan.class) : null;
        new ProcessReplacement(deployment).rewriteAddresses();
        SiteLayout layout = SiteLayout.read(deployment);
        if (plan != null && !plan.applied && !plan.sites.equals(names)) {
            throw new IllegalArgumentException(
                    "the recovery from the loss of " + plan.sites + " was interrupted; repeat that command first");
        }
        if (plan == null
                || !plan.sites.equals(names)
                || (plan.applied && !layout.assessLoss(names).lost().isEmpty())) {
            plan = new Plan(names, planMoves(layout, sites, hosts, isConfirmed), false);
            JsonFiles.write(file, plan);
        }
        if (!plan.applied) {
            new ProcessReplacement(deployment).applyMoves(plan.moves);
            JsonFiles.write(file, new Plan(names, plan.moves, true));
        }
        return plan.moves.stream().map(move -> move.to().process()).toList();
    }

    private List<Move> planMoves(SiteLayout layout, List<String> sites, @Nullable HostList hosts, boolean isConfirmed)
            throws IOException {
        for (String site : sites) {
            if (layout.assessLoss(List.of(site)).lost().isEmpty()) {
                throw new IllegalArgumentException(
                        "the deployment has no site '" + site + "'; its sites are " + layout.listSites());
            }
        }
        SiteLoss loss = layout.assessLoss(sites);
        checkLoss(loss, isConfirmed);
        for (Placement placement : loss.lost()) {
            if (hosts == null && loss.losesAll(ProcessNames.getOwner(placement.process()))) {
                throw new IllegalArgumentException("no surviving host runs a peer of " + placement.process()
                        + "; list the hosts for the replacements with --hosts");
            }
        }
        HostList candidates = hosts != null ? hosts : HostList.fromPlacements(loss.surviving());
        loss.surviving().forEach(candidates::addPlacement);
        deployment.readListenAddresses().values().forEach(addresses -> addresses.forEach(candidates::reserve));
        List<Placement> placements = loss.lost().stream()
                .map(previous -> placeProcess(previous.process(), candidates, layout))
                .toList();
        for (Placement placement : placements) {
            if (sites.stream().anyMatch(placement.getSiteOrHost()::equalsIgnoreCase)) {
                throw new IllegalArgumentException("host " + placement.host() + " of the host list is in the lost site "
                        + placement.getSiteOrHost());
            }
        }
        return new ProcessReplacement(deployment).planMoves(layout, placements);
    }

    private static Placement placeProcess(String process, HostList candidates, SiteLayout layout) {
        // The ports that a host has given out are the measure of its load.
        String host = candidates.getListenAddress(process, Service.MONITORING).host();
        String site = candidates.getSite(process);
        return new Placement(process, host, layout.resolveSite(host, site.isEmpty() ? null : site));
    }

    private void checkLoss(SiteLoss loss, boolean isConfirmed) throws IOException {
        if (deployment.isExternal()) {
            throw new IllegalArgumentException("the parent's operator must sign the new keys of an external domain;"
                    + " run 'replica replace' for each lost replica");
        }
        if (loss.surviving().isEmpty()) {
            throw new IllegalArgumentException("no site of the deployment would remain");
        }
        if (isConfirmed) {
            return;
        }
        Set<String> running = new GroupDiskQuery(deployment)
                .fetchStatuses(loss.lost().stream()
                        .map(Placement::process)
                        .filter(ProcessNames::isReplica)
                        .toList())
                .keySet();
        if (!running.isEmpty()) {
            throw new IllegalArgumentException("the site is not lost: " + running + " answer."
                    + " Stop its processes first, or repeat the command with --yes to revoke their keys");
        }
        if (loss.canLoseRequests()) {
            throw new IllegalArgumentException(
                    "the site has more than two of the parent's four replicas, so it may have"
                            + " the only copies of acknowledged requests. Repeat the command with --yes to do without them,"
                            + " and restore the parent's backup if the alarm parent_state_lost follows");
        }
    }
}
