package io.bulkhead.node;

import io.bulkhead.agreement.Application;
import io.bulkhead.agreement.Keyring;
import io.bulkhead.agreement.wire.ReplicaMessage;
import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.attestation.wire.ReplicaOutput;
import io.bulkhead.transport.ConnectionListener;

/** Wraps the parts through which a parent replica receives and sends. */
public interface ParentDecorator {
    ParentDecorator NONE = new ParentDecorator() {};

    /** Wraps the listener of the children, gateways and administrators. */
    default ConnectionListener<SignedInput, ReplicaOutput> wrapPeers(
            ConnectionListener<SignedInput, ReplicaOutput> listener) {
        return listener;
    }

    /** Wraps the listener of the other replicas. */
    default ConnectionListener<ReplicaMessage, ReplicaMessage> wrapReplicas(
            ConnectionListener<ReplicaMessage, ReplicaMessage> listener) {
        return listener;
    }

    default Keyring wrapKeyring(Keyring keyring) {
        return keyring;
    }

    default Application wrapApplication(Application application) {
        return application;
    }
}
