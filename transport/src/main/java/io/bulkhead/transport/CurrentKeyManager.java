package io.bulkhead.transport;

import java.net.Socket;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;

/** Presents the latest certificate. Its alias is its signature, so no handshake mixes two generations. */
final class CurrentKeyManager extends X509ExtendedKeyManager {
    private final Supplier<KeyMaterial> currentMaterial;
    private final Function<KeyMaterial, List<X509Certificate>> chainSelector;
    private final Map<String, KeyMaterial> materialByAlias = new ConcurrentHashMap<>();

    CurrentKeyManager(
            Supplier<KeyMaterial> currentMaterial, Function<KeyMaterial, List<X509Certificate>> chainSelector) {
        this.chainSelector = chainSelector;
        this.currentMaterial = currentMaterial;
    }

    private @Nullable String chooseAlias(String keyType) {
        return keyType.equals("EC") ? chooseAlias() : null;
    }

    private String chooseAlias() {
        KeyMaterial material = currentMaterial.get();
        String alias =
                HexFormat.of().formatHex(chainSelector.apply(material).get(0).getSignature());
        materialByAlias.putIfAbsent(alias, material);
        return alias;
    }

    @Override
    public X509Certificate @Nullable [] getCertificateChain(String alias) {
        KeyMaterial material = materialByAlias.get(alias);
        return material == null ? null : chainSelector.apply(material).toArray(X509Certificate[]::new);
    }

    @Override
    public @Nullable PrivateKey getPrivateKey(String alias) {
        KeyMaterial material = materialByAlias.get(alias);
        return material == null ? null : material.key();
    }

    @Override
    public String @Nullable [] getClientAliases(String keyType, Principal[] issuers) {
        return getServerAliases(keyType, issuers);
    }

    @Override
    public String @Nullable [] getServerAliases(String keyType, Principal[] issuers) {
        String alias = chooseAlias(keyType);
        return alias == null ? null : new String[] {alias};
    }

    @Override
    public @Nullable String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
        return chooseAlias();
    }

    @Override
    public @Nullable String chooseEngineClientAlias(String[] keyTypes, Principal[] issuers, SSLEngine engine) {
        return chooseAlias();
    }

    @Override
    public @Nullable String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
        return chooseAlias(keyType);
    }

    @Override
    public @Nullable String chooseEngineServerAlias(String keyType, Principal[] issuers, SSLEngine engine) {
        return chooseAlias(keyType);
    }
}
