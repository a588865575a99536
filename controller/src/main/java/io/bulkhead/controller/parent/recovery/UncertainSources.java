package io.bulkhead.controller.parent.recovery;

import io.bulkhead.controller.parent.state.Route;
import java.util.BitSet;

/** The children that may forward paths which their surveys do not list, and the links on which those can start. */
public final class UncertainSources {
    private final ChildSurveys surveys;
    private final BitSet anyExitChildren = new BitSet();

    /** Their unlisted paths all start at unread endpoints. */
    private final BitSet unreadEndpointChildren = new BitSet();

    public UncertainSources(ChildSurveys surveys) {
        this.surveys = surveys;
    }

    public void addChild(int child) {
        anyExitChildren.set(child);
    }

    public void addUnreadEndpoints(int child) {
        unreadEndpointChildren.set(child);
    }

    public boolean mayUseRoute(Route route) {
        int child = route.getSourceDomain();
        return anyExitChildren.get(child)
                || (unreadEndpointChildren.get(child) && surveys.isReachableFromUnreadSwitch(route));
    }

    boolean mayUseLink(int child, int link) {
        return anyExitChildren.get(child)
                || (unreadEndpointChildren.get(child) && surveys.isReachableFromUnreadSwitch(child, link));
    }
}
