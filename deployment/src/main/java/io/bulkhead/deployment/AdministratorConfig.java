package io.bulkhead.deployment;

import io.bulkhead.transport.Address;
import java.util.Map;

/**
 * What the administration commands need to reach one group.
 *
 * @param replicas the {@link Service#ADMINISTRATION} address of each replica, by process name
 */
public record AdministratorConfig(String group, Map<String, Address> replicas) {}
