package io.bulkhead.deployment;

import io.bulkhead.transport.Identity;
import java.util.List;

/** What remains of a deployment without some of its sites. */
public record SiteLoss(List<Placement> lost, List<Placement> surviving) {
    /** An acknowledged request is on three of the parent's disks. */
    private static final int MAX_SAFELY_LOST_PARENT_COUNT = 2;

    /** Returns the groups that lose a replica, sorted. */
    public List<String> listAffectedGroups() {
        return lost.stream()
                .map(Placement::process)
                .filter(ProcessNames::isReplica)
                .map(ProcessNames::getOwner)
                .distinct()
                .sorted()
                .toList();
    }

    /** Each group, of three or of four, has a quorum without one replica, and none without two. */
    public List<String> listStoppedGroups() {
        return listAffectedGroups().stream()
                .filter(group -> countProcesses(lost, group) > 1)
                .toList();
    }

    public boolean losesAllGateways() {
        return losesAll(ProcessNames.GATEWAYS);
    }

    public boolean losesAllParentReplicas() {
        return losesAll(Identity.PARENT_GROUP);
    }

    public boolean canLoseRequests() {
        return countProcesses(lost, Identity.PARENT_GROUP) > MAX_SAFELY_LOST_PARENT_COUNT;
    }

    boolean losesAll(String owner) {
        return countProcesses(lost, owner) > 0 && countProcesses(surviving, owner) == 0;
    }

    private static long countProcesses(List<Placement> placements, String owner) {
        return placements.stream()
                .filter(placement -> ProcessNames.getOwner(placement.process()).equals(owner))
                .count();
    }
}
