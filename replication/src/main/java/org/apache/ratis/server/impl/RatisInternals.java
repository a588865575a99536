package org.apache.ratis.server.impl;

import java.io.IOException;
import java.lang.reflect.Field;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.AwaitToRun;
import org.apache.ratis.util.JvmPauseMonitor;

/**
 * All that Bulkhead needs from Ratis and Ratis does not export, which is why this class is in Ratis's package. None of
 * these calls can violate Raft's safety, whenever it is made. Check each when upgrading; see journal/raft-library.md.
 */
public final class RatisInternals {
    private RatisInternals() {}

    /**
     * Makes a follower that is still in {@code term} a candidate in the next term, without Ratis's pre-vote. The public
     * {@code startLeaderElection} refuses to run after any failed election.
     */
    public static void startElection(RaftServer.Division division, long term) {
        RaftServerImpl server = (RaftServerImpl) division;
        synchronized (server) {
            if (server.getInfo().isFollower() && server.getInfo().getCurrentTerm() == term) {
                server.changeToCandidate(true);
            }
        }
    }

    /** Tells Ratis's own timer of a heartbeat that has bypassed it. */
    public static void resetElectionTimer(RaftServer.Division division) {
        // The only type of update that begins or ends no operation.
        ((RaftServerImpl) division)
                .getRole()
                .getFollowerState()
                .ifPresent(state -> state.updateLastRpcTime(FollowerState.UpdateType.REQUEST_VOTE));
    }

    /** Stops the thread that would depose a leader after a pause. No setting keeps it from waking every 300 ms. */
    public static void stopPauseMonitor(RaftServer server) {
        ((JvmPauseMonitor) readField(server, "pauseMonitor")).stop();
    }

    /** Call before closing the server, which would join this thread while holding the lock that it may be awaiting. */
    public static void stopCacheEviction(RaftServer.Division division) {
        ((AwaitToRun) readField(division.getRaftLog(), "cacheEviction")).close();
    }

    /** Makes the server a follower in {@code term}, unless it is in a later term already. */
    @SuppressWarnings("FutureReturnValueIgnored") // The future only tracks the exit of the previous role's threads.
    public static void becomeFollower(RaftServer.Division division, long term) throws IOException {
        RaftServerImpl server = (RaftServerImpl) division;
        synchronized (server) {
            if (server.getInfo().getCurrentTerm() <= term) {
                server.changeToFollowerAndPersistMetadata(term, false, "becomeFollower");
            }
        }
    }

    private static Object readField(Object owner, String name) {
        try {
            Field field = owner.getClass().getDeclaredField(name);
            field.setAccessible(true);
            return field.get(owner);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis has no field " + name + " in " + owner.getClass(), e);
        }
    }
}
