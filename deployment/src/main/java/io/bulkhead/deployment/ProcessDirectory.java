package io.bulkhead.deployment;

import com.google.protobuf.MessageLite;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.transport.Credentials;
import io.bulkhead.transport.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;

/** All the files of one process. No file in it holds a path, so it can be moved to another host. */
public record ProcessDirectory(Path path) {
    public Path getConfigFile() {
        return path.resolve("config.json");
    }

    /** Holds the {@link io.bulkhead.transport.PemFiles}. */
    public Path getCredentialsDirectory() {
        return path.resolve("tls");
    }

    /** Holds a replica's log and snapshots, and nothing that the process needs in order to start. */
    public Path getDataDirectory() {
        return path.resolve("data");
    }

    /** Only in a gateway. */
    public Path getRevokedTokensFile() {
        return path.resolve("revoked-tokens.pb");
    }

    /** Gives a gateway a token outside its configuration, which an installer replaces with the master copy's. */
    public void addToken(ApiToken token) throws IOException {
        JsonFiles.write(
                getAddedTokensFile(),
                Stream.concat(readAddedTokens().stream(), Stream.of(token)).toList());
    }

    /** Returns a gateway's configuration with the added tokens too. */
    public GatewayConfig readEffectiveGatewayConfig() throws IOException {
        GatewayConfig config = readConfig(GatewayConfig.class);
        return config.withTokens(Stream.concat(config.tokens().stream(), readAddedTokens().stream())
                .toList());
    }

    private List<ApiToken> readAddedTokens() throws IOException {
        return Files.exists(getAddedTokensFile())
                ? List.of(JsonFiles.read(getAddedTokensFile(), ApiToken[].class))
                : List.of();
    }

    private Path getAddedTokensFile() {
        return path.resolve("added-tokens.json");
    }

    public Path getInventoryFile() {
        return path.resolve("inventory.pb");
    }

    public <T> T readConfig(Class<T> type) throws IOException {
        return JsonFiles.read(getConfigFile(), type);
    }

    public void writeConfig(Object config) throws IOException {
        JsonFiles.write(getConfigFile(), config);
    }

    /** Has native libraries unpacked here if the temporary directory is mounted noexec. Must precede their first use. */
    public void selectNativeLibraryDirectory() throws IOException {
        Path probe = Files.createTempFile(
                "bulkhead", null, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        boolean isExecutable = Files.isExecutable(probe);
        Files.delete(probe);
        if (!isExecutable) {
            System.getProperties()
                    .putIfAbsent("org.sqlite.tmpdir", path.toAbsolutePath().toString());
            for (String library : List.of("io.netty", "org.apache.ratis.thirdparty.io.netty", "org.conscrypt")) {
                System.getProperties()
                        .putIfAbsent(
                                library + ".native.workdir",
                                path.toAbsolutePath().toString());
            }
        }
    }

    public Credentials loadCredentials() throws IOException {
        return Credentials.load(getCredentialsDirectory());
    }

    public ParentInventory readParentInventory() throws IOException {
        return ParentInventory.parseFrom(Files.readAllBytes(getInventoryFile()));
    }

    public DomainInventory readDomainInventory() throws IOException {
        return DomainInventory.parseFrom(Files.readAllBytes(getInventoryFile()));
    }

    public void writeInventory(MessageLite inventory) throws IOException {
        PrivateFiles.write(getInventoryFile(), inventory.toByteArray());
    }
}
