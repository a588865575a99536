package io.bulkhead.lab.dataplane.replay;

/** From {@code timeNs} on, new ingress entries for {@code headers} belong to the flow {@code flowId}, or to its replies. */
public record FlowDeclaration(long timeNs, String flowId, boolean isReverse, FlowHeaders headers) {}
