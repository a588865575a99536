package io.bulkhead.lab.workload;

import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import java.util.List;

/** The elements that a cut or a repair names. */
public sealed interface Target {
    /** Returns the named links, which exclude those of a named switch. */
    default List<String> getLinkIds(Network network) {
        return List.of();
    }

    default List<String> getSwitchIds() {
        return List.of();
    }

    record Srlg(String id) implements Target {
        @Override
        public List<String> getLinkIds(Network network) {
            return network.getSrlgLinks(id).stream().map(Link::id).toList();
        }
    }

    record Links(List<String> ids) implements Target {
        public Links {
            ids = List.copyOf(ids);
        }

        @Override
        public List<String> getLinkIds(Network network) {
            return ids;
        }
    }

    record Switch(String id) implements Target {
        @Override
        public List<String> getSwitchIds() {
            return List.of(id);
        }
    }
}
