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
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Prepares new machines to take over the names of lost replicas and gateways. Each group's membership stays the same. */
public record ProcessReplacement(Deployment deployment) {
    /** The processes whose configuration has changed, and the external domains whose boundary file has. */
    public record Changes(List<String> processes, List<String> externalDomains) {
        private Changes merge(Changes other) {
            return new Changes(
                    mergeNames(processes, other.processes), mergeNames(externalDomains, other.externalDomains));
        }

        private static List<String> mergeNames(List<String> first, List<String> second) {
            return Stream.concat(first.stream(), second.stream()).distinct().toList();
        }
    }

    /**
     * The new location of one process.
     *
     * @param listen its new addresses, by the ones on which it listened; empty if it stays on its host
     */
    record Move(Placement from, Placement to, Map<String, Address> listen) {}

    /**
     * Revokes the certificates of the replica or gateway {@code name}, so that the old machine cannot return, and issues a
     * new one. An external domain gets a signing request instead, and leaves both to the parent's operator.
     *
     * @param host where it runs from now on, or null if that is unchanged
     * @param site the site of {@code host}, or null if other processes show it
     * @param isConfirmed whether the replica may be the only one with some entries
     */
    public Changes replaceProcess(String name, @Nullable String host, @Nullable String site, boolean isConfirmed)
            throws IOException {
        Changes interrupted = rewriteAddresses();
        SiteLayout layout = SiteLayout.read(deployment);
        Placement previous = layout.getPlacement(name);
        String newHost = host == null ? previous.host() : host;
        Placement next = new Placement(name, newHost, layout.resolveSite(newHost, site));
        long uniqueCount = isConfirmed || ProcessNames.isGateway(name)
                ? 0
                : new GroupDiskQuery(deployment).countUniqueEntries(name);
        if (uniqueCount > 0) {
            throw new IllegalArgumentException(name + " is running, and has " + uniqueCount
                    + " log entries that no other answering replica has. Replacing it discards the requests in them."
                    + " Let its peers catch up first, or repeat the command with --yes");
        }
        return interrupted.merge(applyMoves(planMoves(layout, List.of(next))));
    }

    /** Gives each process that changes its host ports that no process uses there. */
    List<Move> planMoves(SiteLayout layout, List<Placement> placements) throws IOException {
        Map<String, List<Address>> addresses = deployment.readListenAddresses();
        HostList ports = HostList.createLoopback(addresses.values().stream()
                .flatMap(List::stream)
                .mapToInt(Address::port)
                .min()
                .orElse(HostList.DEFAULT_FIRST_PORT));
        addresses.forEach((name, listen) -> listen.forEach(
                address -> ports.reserve(new Address(layout.getPlacement(name).host(), address.port()))));
        List<Move> moves = new ArrayList<>();
        for (Placement next : placements) {
            Placement previous = layout.getPlacement(next.process());
            Map<String, Address> listen = new HashMap<>();
            if (!next.host().equals(previous.host())) {
                for (Address address : addresses.getOrDefault(next.process(), List.of())) {
                    listen.put(
                            address.toString(),
                            Address.parse(ports.allocateAddress(next.host()).toString()));
                }
            }
            moves.add(new Move(previous, next, listen));
        }
        return moves;
    }

    /** Can be repeated after an interruption, as long as none of the moved processes has started. */
    Changes applyMoves(List<Move> moves) throws IOException {
        Certificates certificates = new Certificates(deployment);
        if (!deployment.isExternal()) {
            certificates.revokeProcesses(
                    moves.stream().map(move -> move.to.process()).collect(Collectors.toSet()));
        }
        for (Move move : moves) {
            certificates.rotate(move.to.process(), move.listen.isEmpty() ? List.of() : List.of(move.to.host()));
        }
        JsonFiles.write(getPendingMovesFile(), moves);
        return rewriteAddresses();
    }

    /** Exists while the files are rewritten, because those that are done no longer have the former addresses. */
    private Path getPendingMovesFile() {
        return deployment.root().resolve("pending-moves.json");
    }

    /** Completes the pending moves, if there are any. It must precede each new plan, which needs consistent files. */
    Changes rewriteAddresses() throws IOException {
        if (!Files.exists(getPendingMovesFile())) {
            return new Changes(List.of(), List.of());
        }
        List<Move> moves = List.of(JsonFiles.read(getPendingMovesFile(), Move[].class));
        Map<JsonNode, JsonNode> dialed = new HashMap<>();
        for (Move move : moves) {
            move.listen.forEach((listened, address) -> addDialAddresses(dialed, move.from, listened, address));
        }
        List<String> processes = new ArrayList<>();
        for (String process : deployment.listProcessNames()) {
            // An interrupted network apply leaves a new domain's administrator without a configuration.
            Path configFile = deployment.getProcess(process).getConfigFile();
            Move own = moves.stream()
                    .filter(move -> move.to.process().equals(process))
                    .findAny()
                    .orElse(null);
            if (Files.exists(configFile) && rewriteFile(configFile, dialed, own)) {
                processes.add(process);
            }
        }
        if (Files.exists(deployment.getClientFile())) {
            rewriteFile(deployment.getClientFile(), dialed, null);
        }
        List<String> externalDomains = new ArrayList<>();
        for (String domain : deployment.listExternalDomains()) {
            if (rewriteFile(deployment.getBoundaryFile(domain), dialed, null)) {
                externalDomains.add(domain);
            }
        }
        Files.delete(getPendingMovesFile());
        return new Changes(processes, externalDomains);
    }

    /** A process may listen on another address than its peers dial, as behind a NAT. Many may listen on one wildcard address. */
    private static void addDialAddresses(
            Map<JsonNode, JsonNode> dialed, Placement from, String listened, Address newAddress) {
        Address address = Address.parse(listened);
        for (String host : List.of(from.host(), address.host())) {
            for (String scheme : List.of("", "https://")) {
                if (!SiteLayout.WILDCARD_HOSTS.contains(host)) {
                    dialed.put(
                            new TextNode(scheme + new Address(host, address.port())),
                            new TextNode(scheme + newAddress));
                }
            }
        }
    }

    /** Returns whether the moves have changed {@code file}, now or before an interruption. {@code own} is the move of the process that it configures. */
    private static boolean rewriteFile(Path file, Map<JsonNode, JsonNode> dialed, @Nullable Move own)
            throws IOException {
        ObjectNode content = JsonFiles.read(file, ObjectNode.class);
        ObjectNode newContent = content.deepCopy();
        Map<JsonNode, JsonNode> replacements = new HashMap<>(dialed);
        if (own != null) {
            own.listen.forEach(
                    (listened, address) -> replacements.put(new TextNode(listened), new TextNode(address.toString())));
            if (!own.to.site().equals(content.path("site").asText())) {
                newContent.put("site", own.to.site());
            }
        }
        if (replaceValues(newContent, replacements).equals(content)) {
            return replacements.values().stream().map(JsonNode::toString).anyMatch(content.toString()::contains);
        }
        JsonFiles.write(file, newContent);
        return true;
    }

    private static JsonNode replaceValues(JsonNode node, Map<JsonNode, JsonNode> replacements) {
        if (node instanceof ObjectNode object) {
            object.properties().forEach(field -> field.setValue(replaceValues(field.getValue(), replacements)));
        } else if (node instanceof ArrayNode array) {
            for (int index = 0; index < array.size(); index++) {
                array.set(index, replaceValues(array.get(index), replacements));
            }
        }
        return node.isTextual() ? replacements.getOrDefault(node, node) : node;
    }
}
