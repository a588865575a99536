package org.apache.ratis.server.impl;

import java.io.IOException;
import java.lang.reflect.Field;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.JvmPauseMonitor;

/**
 * The control over elections that Bulkhead's failure detector needs and Ratis does not export, which is why this class
 * is in Ratis's package. The public {@code startLeaderElection} refuses to run after any failed election. None of these
 * calls can violate Raft's safety, whenever it is made. See journal/raft-library.md.
 */
public final class ElectionControl {
    private ElectionControl() {}

    /** Makes a follower that is still in {@code term} a candidate in the next term, without Ratis's pre-vote. */
    public static void startElection(RaftServer.Division division, long term) {
        RaftServerImpl server = (RaftServerImpl) division;
        synchronized (server) {
            if (server.getInfo().isFollower() && server.getInfo().getCurrentTerm() == term) {
                server.changeToCandidate(true);
            }
        }
    }

    /** Stops the thread that would depose a leader after a pause. No setting keeps it from waking every 300 ms. */
    public static void stopPauseMonitor(RaftServer server) {
        try {
            Field field = RaftServerProxy.class.getDeclaredField("pauseMonitor");
            field.setAccessible(true);
            ((JvmPauseMonitor) field.get(server)).stop();
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis has no RaftServerProxy.pauseMonitor", e);
        }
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
}
