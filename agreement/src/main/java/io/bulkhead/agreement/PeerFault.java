package io.bulkhead.agreement;

/** Why a peer does not add to the group's redundancy. */
public enum PeerFault {
    UNREACHABLE("it does not answer; start it, repair its network, or run 'bulkhead replica replace'"),
    OTHER_VERSION("it runs another build of Bulkhead; install the same one on all four replicas"),
    RECOVERING("it has not recovered since its start; its log says what it waits for"),
    CLOCK_SKEWED("its wall clock is off by more than 2 minutes, and from 5 it cannot vote; synchronize the clocks"),
    DIVERGED("it has stopped executing, and its log says why; restart it, and then another replica");

    private final String description;

    PeerFault(String description) {
        this.description = description;
    }

    /** Returns the cause and the remedy. */
    public String getDescription() {
        return description;
    }
}
