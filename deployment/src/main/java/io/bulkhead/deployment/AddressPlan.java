package io.bulkhead.deployment;

import io.bulkhead.transport.Address;

/** Places the processes of a deployment, which are named as in {@link ProcessNames}. */
public interface AddressPlan {
    /** Is asked once for each service of each process. */
    Address getListenAddress(String process, Service service);

    /** Returns the site of a process that has an address, or the empty string. */
    default String getSite(String process) {
        return "";
    }

    /** Returns the address that {@code caller} dials to reach {@code process}, which may be that of a proxy. */
    default Address getDialAddress(String caller, String process, Service service, Address listenAddress) {
        return listenAddress;
    }
}
