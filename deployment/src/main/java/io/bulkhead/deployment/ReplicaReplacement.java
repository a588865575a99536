package io.bulkhead.deployment;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.bulkhead.transport.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Prepares a new machine to take over the name of a lost replica. The group's membership stays the same. */
public record ReplicaReplacement(Deployment deployment, String name) {
    /** The processes whose configuration has changed, and the external domains whose boundary file has. */
    public record Changes(List<String> processes, List<String> externalDomains) {}

    /**
     * Revokes the replica's certificates, so that the old machine cannot return, and issues a new one. An external domain
     * gets a signing request instead, and leaves both to the parent's operator.
     *
     * @param host where the replica runs from now on, or null if that is unchanged
     * @param isConfirmed whether the replica may be the only one with some entries
     */
    public Changes replace(@Nullable String host, boolean isConfirmed) throws IOException {
        if (!ProcessNames.isReplica(name) || !deployment.listProcessNames().contains(name)) {
            throw new IllegalArgumentException("the deployment has no replica '" + name + "'");
        }
        long uniqueCount = isConfirmed ? 0 : new GroupSurvey(deployment).countUniqueEntries(name);
        if (uniqueCount > 0) {
            throw new IllegalArgumentException(name + " is running, and has " + uniqueCount
                    + " log entries that no other answering replica has. Replacing it discards the requests in them."
                    + " Let its peers catch up first, or repeat the command with --yes");
        }
        Map<JsonNode, JsonNode> movedAddresses = host == null ? Map.of() : planAddresses(host);
        Certificates certificates = new Certificates(deployment);
        if (!deployment.isExternal()) {
            certificates.revoke(name);
        }
        certificates.rotate(name);
        List<String> processes = new ArrayList<>();
        for (String process : deployment.listProcessNames()) {
            // An interrupted network apply leaves a new domain's administrator without a configuration.
            Path configFile = deployment.getProcess(process).getConfigFile();
            if (Files.exists(configFile) && rewriteFile(configFile, movedAddresses)) {
                processes.add(process);
            }
        }
        List<String> externalDomains = new ArrayList<>();
        for (String domain : deployment.listExternalDomains()) {
            if (rewriteFile(deployment.getBoundaryFile(domain), movedAddresses)) {
                externalDomains.add(domain);
            }
        }
        return new Changes(processes, externalDomains);
    }

    /** Returns whether {@code file} has changed. */
    private static boolean rewriteFile(Path file, Map<JsonNode, JsonNode> replacements) throws IOException {
        JsonNode content = JsonFiles.read(file, JsonNode.class);
        JsonNode newContent = replaceValues(content.deepCopy(), replacements);
        if (newContent.equals(content)) {
            return false;
        }
        JsonFiles.write(file, newContent);
        return true;
    }

    private Map<JsonNode, JsonNode> planAddresses(String host) throws IOException {
        int nextPort = deployment.readListenAddresses().values().stream()
                .flatMap(List::stream)
                .filter(address -> address.host().equals(host))
                .mapToInt(address -> address.port() + 1)
                .max()
                .orElse(HostList.DEFAULT_FIRST_PORT);
        Map<JsonNode, JsonNode> moved = new HashMap<>();
        for (Address address : deployment
                .getProcess(name)
                .readConfig(ControllerConfig.class)
                .listen()
                .values()) {
            Address newAddress = Address.parse(new Address(host, nextPort++).toString());
            moved.put(new TextNode(address.toString()), new TextNode(newAddress.toString()));
        }
        return moved;
    }

    private static JsonNode replaceValues(JsonNode node, Map<JsonNode, JsonNode> replacements) {
        if (node instanceof ObjectNode object) {
            object.properties().forEach(field -> field.setValue(replaceValues(field.getValue(), replacements)));
        } else if (node instanceof ArrayNode array) {
            for (int index = 0; index < array.size(); index++) {
                array.set(index, replaceValues(array.get(index), replacements));
            }
        }
        return replacements.getOrDefault(node, node);
    }
}
