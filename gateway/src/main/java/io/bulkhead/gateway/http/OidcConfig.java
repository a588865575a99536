package io.bulkhead.gateway.http;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.JsonNode;
import io.bulkhead.model.EnumNames;
import io.bulkhead.protocol.AccessRole;
import java.net.URI;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's {@code oidc.json}.
 *
 * @param clientSecret empty for a public client
 * @param nameClaim the claim that identifies a user in the audit log
 * @param roleClaim a claim's name, or a JSON Pointer to it
 * @param roles by role, the values of that claim that give it
 * @param caFile relative to the gateway's directory; empty for the JVM's authorities
 */
record OidcConfig(
        String issuer,
        String clientId,
        @JsonSetter(nulls = Nulls.AS_EMPTY) String clientSecret,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> scopes,
        @JsonSetter(nulls = Nulls.AS_EMPTY) String nameClaim,
        String roleClaim,
        Map<String, List<String>> roles,
        @JsonSetter(nulls = Nulls.AS_EMPTY) String caFile) {
    OidcConfig {
        URI uri = URI.create(issuer);
        if (!"https".equals(uri.getScheme()) && !("http".equals(uri.getScheme()) && ServiceClients.isLoopback(uri))) {
            throw new IllegalArgumentException(
                    "issuer '" + issuer + "' must use https, unless its host is 127.0.0.1 or [::1]");
        }
        if (clientId.isEmpty() || roleClaim.isEmpty()) {
            throw new IllegalArgumentException("client_id and role_claim must not be empty");
        }
        roles.keySet().forEach(role -> EnumNames.parseName(AccessRole.class, "roles", role));
        issuer = issuer.replaceFirst("/$", "");
        scopes = Stream.concat(Stream.of("openid"), scopes.stream()).distinct().toList();
        nameClaim = nameClaim.isEmpty() ? "sub" : nameClaim;
    }

    /** A provider may list this client among the audiences of a token that another application of the user holds. */
    boolean isAuthorizedParty(JsonNode claims) {
        return claims.has("azp")
                ? clientId.equals(claims.path("azp").textValue())
                : claims.path("aud").size() <= 1;
    }

    /** Returns the highest role that {@code claims} give, or null. */
    @Nullable
    AccessRole findRole(JsonNode claims) {
        JsonNode claim = roleClaim.startsWith("/") ? claims.at(roleClaim) : claims.path(roleClaim);
        List<String> values = (claim.isArray() ? claim.valueStream() : Stream.of(claim))
                .filter(JsonNode::isTextual)
                .map(JsonNode::asText)
                .toList();
        return roles.entrySet().stream()
                .filter(entry -> !Collections.disjoint(entry.getValue(), values))
                .map(entry -> EnumNames.parseName(AccessRole.class, "roles", entry.getKey()))
                .max(Comparator.naturalOrder())
                .orElse(null);
    }

    /** Omits the secret. */
    @Override
    public String toString() {
        return issuer;
    }
}
