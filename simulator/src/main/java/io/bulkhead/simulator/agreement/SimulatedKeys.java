package io.bulkhead.simulator.agreement;

import com.google.protobuf.ByteString;
import io.bulkhead.agreement.HashedInput;
import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.attestation.InputSigner;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.Role;

/** Signatures without cryptography: the signer's name and the digest. Simulated code signs only with its own name. */
public record SimulatedKeys(String name) implements InputSigner {
    public static SimulatedKeys ofReplica(int index) {
        return new SimulatedKeys(getReplicaIdentity(index).toString());
    }

    public static Identity getReplicaIdentity(int index) {
        return new Identity(Role.CONTROLLER, Identity.PARENT_GROUP, "parent-" + index);
    }

    ByteString sign(ByteString digest) {
        return ByteString.copyFromUtf8(name).concat(digest);
    }

    @Override
    public SignedInput signInput(SignedInput.Builder input) {
        input.setOrigin(name);
        return input.setSignature(sign(HashedInput.computeDigest(input))).build();
    }
}
