package io.bulkhead.deployment;

import io.bulkhead.transport.Address;
import java.util.List;

/**
 * The configuration of one gateway.
 *
 * @param listen the address of the HTTPS API
 * @param parents the {@link Service#GATEWAYS} address that it dials for each parent replica
 */
public record GatewayConfig(String name, Address listen, List<Address> parents, List<ApiToken> tokens) {}
