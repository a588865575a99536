package io.bulkhead.deployment;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.bulkhead.transport.Address;
import io.bulkhead.transport.Identity;
import java.util.List;
import java.util.Map;

/**
 * The configuration of one replica.
 *
 * @param listen where it listens, for each {@link Service} of its tier
 * @param replicas the {@link Service#RAFT} address that it dials for each replica of its group, itself included, by process name
 * @param parentGroup the group above: a region, or the top group, which also names itself here
 * @param parents the {@link Service#CHILDREN} address that it dials for each of its replicas; empty in the top group
 * @param sharesInterior in a domain: the gateways may drain its links and switches, assess their loss and trace flows
 * @param publicMetrics other machines may read {@code /metrics}
 * @param site names the hosts that can be lost together with its own; may be empty
 */
public record ControllerConfig(
        String name,
        String group,
        Map<Service, Address> listen,
        Map<String, Address> replicas,
        String parentGroup,
        List<Address> parents,
        boolean sharesInterior,
        boolean publicMetrics,
        @JsonSetter(nulls = Nulls.AS_EMPTY) String site) {
    public ControllerConfig {
        if (!replicas.containsKey(name)) {
            throw new IllegalArgumentException("replicas " + replicas.keySet() + " does not contain name " + name);
        }
        if (group.equals(Identity.PARENT_GROUP) != parents.isEmpty()) {
            throw new IllegalArgumentException("parents is " + parents + ", but must be empty only in group parent");
        }
    }

    public boolean isParent() {
        return group.equals(Identity.PARENT_GROUP);
    }

    public boolean isDomain() {
        return listen.containsKey(Service.OPENFLOW);
    }

    public JvmOptions selectJvmOptions() {
        if (isDomain()) {
            return JvmOptions.DOMAIN;
        }
        return isParent() ? JvmOptions.PARENT : JvmOptions.REGION;
    }

    public Address getListenAddress(Service service) {
        Address address = listen.get(service);
        if (address == null) {
            throw new IllegalArgumentException("listen of " + name + " has no address for " + service);
        }
        return address;
    }
}
