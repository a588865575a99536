package io.bulkhead.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.bulkhead.agreement.HashedInput;
import io.bulkhead.agreement.wire.SignedInput;
import io.bulkhead.attestation.CertificateSigner;
import io.bulkhead.transport.CertificateAuthority;
import io.bulkhead.transport.Credentials;
import io.bulkhead.transport.DigestSigner;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CertificateKeyringTest {
    private static final List<String> REPLICAS = List.of("r0", "r1", "r2", "r3");
    private static final ByteString DIGEST = ByteString.copyFromUtf8("d".repeat(32));

    private final Path root;
    private final CertificateAuthority authority;
    private final List<Credentials> loaded = new ArrayList<>();
    private final CertificateKeyring keyring;

    CertificateKeyringTest(@TempDir Path root) throws IOException {
        this.root = root;
        authority = CertificateAuthority.create(root.resolve("authority"));
        keyring = new CertificateKeyring(issueCredentials(authority, Role.CONTROLLER, "parent", "r0"), REPLICAS);
    }

    @AfterEach
    void closeCredentials() {
        loaded.forEach(Credentials::close);
    }

    @Test
    void acceptsASignatureOnlyForItsReplicaAndDigest() {
        ByteString signature = keyring.sign(DIGEST);

        assertThat(keyring.isSignedByReplica(0, DIGEST, signature)).isTrue();
        assertThat(keyring.isSignedByReplica(1, DIGEST, signature)).isFalse();
        assertThat(keyring.isSignedByReplica(0, ByteString.copyFromUtf8("e".repeat(32)), signature))
                .isFalse();
        for (int length = 0; length < signature.size(); length += 7) {
            assertThat(keyring.isSignedByReplica(0, DIGEST, signature.substring(0, length)))
                    .isFalse();
        }
    }

    @Test
    void rejectsAReplicasNameInAnotherGroupOrFromAnotherAuthority() throws IOException {
        CertificateAuthority other = CertificateAuthority.create(root.resolve("other"));

        for (Credentials credentials : List.of(
                issueCredentials(authority, Role.CONTROLLER, "west", "r1"),
                issueCredentials(other, Role.CONTROLLER, "parent", "r1"))) {
            assertThat(keyring.isSignedByReplica(1, DIGEST, new CertificateKeyring(credentials, REPLICAS).sign(DIGEST)))
                    .isFalse();
        }
    }

    @Test
    void acceptsAnInputOnlyFromItsOriginAndUnchanged() throws IOException {
        SignedInput input = signInput(Role.GATEWAY, "parent");
        SignedInput.Builder forged = input.toBuilder();
        DigestSigner.SigningKey replicaKey = new DigestSigner(loaded.get(0)).getKey();
        forged.setCredential(replicaKey.certificate()).setSignature(replicaKey.sign(HashedInput.computeDigest(forged)));

        assertThat(isAuthentic(input)).isTrue();
        assertThat(isAuthentic(input.toBuilder().setSequence(1).build())).isFalse();
        assertThat(isAuthentic(forged.build())).isFalse();
    }

    @Test
    void advanceCheckVouchesOnlyForTheSameSignature() throws IOException {
        SignedInput input = signInput(Role.GATEWAY, "parent");
        SignedInput forged = input.toBuilder().setSignature(DIGEST).build();

        keyring.verifyInAdvance(new HashedInput(input));
        keyring.verifyInAdvance(new HashedInput(forged));

        assertThat(isAuthentic(input)).isTrue();
        assertThat(isAuthentic(forged)).isFalse();
    }

    @Test
    void rejectsTheInputsOfSwitchesAndOfOtherGroupsAdministrators() throws IOException {
        assertThat(isAuthentic(signInput(Role.SWITCH, "west"))).isFalse();
        assertThat(isAuthentic(signInput(Role.ADMINISTRATOR, "west"))).isFalse();
    }

    private boolean isAuthentic(SignedInput input) {
        return keyring.isAuthentic(input, HashedInput.computeDigest(input));
    }

    private SignedInput signInput(Role role, String group) throws IOException {
        return new CertificateSigner(issueCredentials(authority, role, group, "origin"))
                .signInput(SignedInput.newBuilder().setBody(DIGEST));
    }

    private Credentials issueCredentials(CertificateAuthority issuer, Role role, String group, String name)
            throws IOException {
        Path directory = root.resolve("process-" + loaded.size());
        issuer.issueCredentials(new Identity(role, group, name), List.of(), directory);
        Credentials credentials = Credentials.load(directory);
        loaded.add(credentials);
        return credentials;
    }
}
