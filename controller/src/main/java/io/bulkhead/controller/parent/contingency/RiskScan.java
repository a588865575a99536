package io.bulkhead.controller.parent.contingency;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Route;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.function.Consumer;

/** Visits the flows that a risk may affect, over several steps, so that a failure does not wait behind the whole scan. */
final class RiskScan {
    private final Overlay overlay;
    private final Iterator<Route> routes;
    private final Iterator<Child> participants;
    private Iterator<Flow> ingressFlows = Collections.emptyIterator();

    /** A flow that changes later may be missed. */
    RiskScan(ParentContext parent, Overlay overlay) {
        this.overlay = overlay;
        routes = new ArrayList<>(parent.routes().getRoutes()).iterator();
        participants = parent.children().getAll().stream()
                .filter(child -> overlay.isParticipant(child.number))
                .toList()
                .iterator();
    }

    /** Examines about {@code maxCount} routes and flows, and returns whether the scan is complete. */
    boolean visitFlows(int maxCount, Consumer<Flow> visitor) {
        for (int remainingCount = maxCount; remainingCount > 0; remainingCount--) {
            if (routes.hasNext()) {
                Route route = routes.next();
                if (overlay.findParticipants(route) != 0) {
                    route.paths.forEach(path -> visitor.accept(path.flow));
                    remainingCount -= route.paths.size();
                }
            } else if (ingressFlows.hasNext()) {
                visitor.accept(ingressFlows.next().owner);
            } else if (participants.hasNext()) {
                ingressFlows = new ArrayList<>(participants.next().ingressFlows).iterator();
            } else {
                return true;
            }
        }
        return false;
    }
}
