package io.bulkhead.agreement;

import com.google.protobuf.ByteString;
import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.agreement.wire.SignedInputOrBuilder;

/** An input with its digest, which any thread may compute. */
public final class HashedInput {
    private final SignedInput input;
    private final ByteString digest;
    private final String account;

    public HashedInput(SignedInput input) {
        this(input, input.getOrigin());
    }

    /** @param account the party to which the input's costs are charged; the replicas of one domain share one */
    public HashedInput(SignedInput input, String account) {
        this.account = account;
        this.input = input;
        digest = computeDigest(input);
    }

    /** Returns what the origin signs. */
    public static ByteString computeDigest(SignedInputOrBuilder input) {
        return new Digest("bulkhead input")
                .add(input.getOriginBytes())
                .add(input.getGeneration())
                .add(input.getSession())
                .add(input.getSequence())
                .add(input.getBody())
                .add(input.getCredential())
                .finish();
    }

    public SignedInput getInput() {
        return input;
    }

    public ByteString getDigest() {
        return digest;
    }

    String getAccount() {
        return account;
    }
}
