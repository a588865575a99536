package io.bulkhead.cli.deployment;

import com.google.common.base.Strings;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.transport.PemFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where and when a backup was made. Those of releases before 0.5.0 have no label.
 *
 * @param deploymentId a hash of the key of the deployment's authority, which every replica has and no command changes
 * @param inventory the replica's {@code inventory.pb}, to whose numbers and {@code leg_id_key} its records refer; empty before 0.6.0
 */
record BackupLabel(String deploymentId, Instant time, ByteString inventory) {
    private static final Pattern FORMAT =
            Pattern.compile("deployment=([0-9a-f]+) time_ms=([0-9]{1,18})(?: inventory=([0-9a-f]+))?");
    private static final int ID_LENGTH = 16;

    static BackupLabel create(ProcessDirectory replica) throws IOException {
        X509Certificate authority =
                PemFiles.readCertificate(replica.getCredentialsDirectory().resolve(PemFiles.AUTHORITY));
        String hash = Hashing.sha256()
                .hashBytes(authority.getPublicKey().getEncoded())
                .toString();
        return new BackupLabel(
                hash.substring(0, ID_LENGTH),
                Instant.now(),
                ByteString.copyFrom(Files.readAllBytes(replica.getInventoryFile())));
    }

    /** Returns null for the empty label of an earlier release. */
    static @Nullable BackupLabel parse(String text) throws IOException {
        Matcher fields = FORMAT.matcher(text);
        if (fields.matches()) {
            return new BackupLabel(
                    fields.group(1),
                    Instant.ofEpochMilli(Long.parseLong(fields.group(2))),
                    ByteString.fromHex(Strings.nullToEmpty(fields.group(3))));
        }
        if (!text.isEmpty()) {
            throw new IOException("the backup is corrupt: its label is unreadable");
        }
        return null;
    }

    String format() {
        return "deployment=" + deploymentId + " time_ms=" + time.toEpochMilli() + " inventory="
                + HexFormat.of().formatHex(inventory.toByteArray());
    }
}
