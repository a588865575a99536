package io.bulkhead.controller.parent.api;

import io.bulkhead.controller.parent.access.AccessServices;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.LogBatch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Gives every child a copy of the token revocations, which outlasts a restore of the top group and its gateways. */
public final class RevocationSender {
    private record Progress(Session session, int sentCount) {}

    private final Children children;
    private final LogBatch batch;
    private final AccessServices access;
    private final Map<Integer, Progress> progressByChild = new HashMap<>();

    public RevocationSender(Children children, LogBatch batch, AccessServices access) {
        this.children = children;
        this.batch = batch;
        this.access = access;
    }

    /** Sends each revocation once in each session. */
    public void sendRevocations() {
        List<Long> revocations = access.getRevocations();
        for (Child child : children.getAll()) {
            Session session = child.getSession();
            Progress progress = progressByChild.get(child.number);
            int sentCount = progress != null && progress.session() == session ? progress.sentCount() : 0;
            if (session != null && sentCount < revocations.size()) {
                progressByChild.put(child.number, new Progress(session, revocations.size()));
                List<Long> unsent = List.copyOf(revocations.subList(sentCount, revocations.size()));
                batch.runAfterCommit(() -> session.getOutbox().addAllRevokedTokens(unsent));
            }
        }
    }
}
