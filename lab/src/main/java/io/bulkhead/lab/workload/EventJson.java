package io.bulkhead.lab.workload;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bulkhead.adversary.Behavior;
import io.bulkhead.adversary.Lie;
import io.bulkhead.lab.workload.Action.Disk;
import io.bulkhead.lab.workload.Action.Failure;
import io.bulkhead.lab.workload.Action.Peers;
import io.bulkhead.lab.workload.Action.ReplicaSelector;
import io.bulkhead.model.io.JsonFields;
import io.bulkhead.model.network.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** The JSON form of an event, which scenario files and {@code events.jsonl} share. */
public final class EventJson {
    /** By action: the fields that {@link #formatAction} omits when they have their default values. */
    private static final Map<String, List<String>> OPTIONAL_FIELDS = Map.of(
            "cut", List.of("silent"),
            "isolate", List.of("from"),
            "restart", List.of("disk"),
            "compromise", List.of("replica", "honest_costs", "plausible_costs"));

    private EventJson() {}

    /** Parses an event of a scenario. Ignoring an unknown field would play a different fault, so that is an error. */
    public static Event parseStrictly(JsonFields fields) {
        Event event = parse(fields);
        checkFieldNames(fields, event.action());
        return event;
    }

    /** Throws an {@link IllegalArgumentException} if a field does not apply to {@code action}, which was parsed from them. */
    public static void checkFieldNames(JsonFields fields, Action action) {
        List<String> names = new ArrayList<>(List.of("at_ms"));
        formatAction(action).fieldNames().forEachRemaining(names::add);
        OPTIONAL_FIELDS.getOrDefault(fields.getString("action").toLowerCase(Locale.ROOT), List.of()).stream()
                .filter(name -> !names.contains(name))
                .forEach(names::add);
        fields.checkFieldNames(names);
    }

    public static Event parse(JsonFields fields) {
        return new Event(fields.getLong("at_ms", 0, Integer.MAX_VALUE), parseAction(fields));
    }

    public static Action parseAction(JsonFields fields) {
        return switch (fields.getString("action").toLowerCase(Locale.ROOT)) {
            case "cut" -> new Action.Cut(parseTarget(fields), fields.getFlag("silent"));
            case "repair" -> new Action.Repair(parseTarget(fields));
            case "isolate" ->
                new Action.Fail(
                        fields.getString("controller"),
                        Failure.ISOLATE,
                        fields.getEnum("replica", ReplicaSelector.class),
                        fields.has("from") ? fields.getEnum("from", Peers.class) : null);
            case "kill", "pause" ->
                new Action.Fail(
                        fields.getString("controller"),
                        fields.getEnum("action", Failure.class),
                        fields.getEnum("replica", ReplicaSelector.class));
            case "restart" ->
                new Action.Restore(
                        fields.getString("controller"),
                        Failure.KILL,
                        fields.has("disk") ? fields.getEnum("disk", Disk.class) : Disk.KEPT);
            case "resume" -> new Action.Restore(fields.getString("controller"), Failure.PAUSE, Disk.KEPT);
            case "reconnect" -> new Action.Restore(fields.getString("controller"), Failure.ISOLATE, Disk.KEPT);
            case "compromise" ->
                new Action.Compromise(
                        fields.getString("controller"),
                        fields.getEnum("behavior", Behavior.class),
                        fields.has("replica") ? fields.getEnum("replica", ReplicaSelector.class) : null,
                        parseCosts(fields));
            case "recover" -> new Action.Recover(fields.getString("controller"));
            default ->
                throw fields.reject(
                        "action",
                        "cut, repair, kill, pause, isolate, restart, resume, reconnect, compromise or recover");
        };
    }

    /** Throws an {@link IllegalArgumentException} if {@code action} names something that {@code network} lacks. */
    public static void checkReferences(Action action, Network network) {
        if (action instanceof Action.Cut cut) {
            checkReferences(cut.target(), network);
        } else if (action instanceof Action.Repair repair) {
            checkReferences(repair.target(), network);
        } else if (action instanceof Action.GroupAction groupAction) {
            String group = groupAction.controller();
            if (!group.equals(Network.PARENT_GROUP)
                    && !network.hasDomain(group)
                    && network.domains().stream().noneMatch(domain -> group.equals(domain.region()))) {
                throw new IllegalArgumentException(
                        "controller=\"" + group + "\"; expected parent, a region ID or a domain ID");
            }
            Peers from = action instanceof Action.Fail fail ? fail.from() : null;
            if (from != null && !hasPeers(group, from, network)) {
                throw new IllegalArgumentException(
                        "from=\"" + getName(from) + "\" does not apply to controller=\"" + group + "\"");
            }
        }
    }

    public static ObjectNode format(Event event) {
        return JsonNodeFactory.instance.objectNode().put("at_ms", event.atMs()).setAll(formatAction(event.action()));
    }

    /** Omits the fields that have their default values. */
    public static ObjectNode formatAction(Action action) {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        if (action instanceof Action.Cut cut) {
            putTarget(json.put("action", "cut"), cut.target());
            putFlag(json, "silent", cut.isSilent());
        } else if (action instanceof Action.Repair repair) {
            putTarget(json.put("action", "repair"), repair.target());
        } else if (action instanceof Action.Fail fail) {
            json.put("action", getName(fail.failure())).put("controller", fail.controller());
            json.put("replica", getName(fail.replica()));
            Peers from = fail.from();
            if (from != null) {
                json.put("from", getName(from));
            }
        } else if (action instanceof Action.Restore restore) {
            json.put("action", getRestoreName(restore.failure())).put("controller", restore.controller());
            if (restore.disk() != Disk.KEPT) {
                json.put("disk", getName(restore.disk()));
            }
        } else if (action instanceof Action.Compromise compromise) {
            json.put("action", "compromise").put("controller", compromise.controller());
            json.put("behavior", getName(compromise.behavior()));
            ReplicaSelector replica = compromise.replica();
            if (replica != null) {
                json.put("replica", getName(replica));
            }
            putFlag(json, "honest_costs", compromise.costs() == Lie.Costs.HONEST);
            putFlag(json, "plausible_costs", compromise.costs() == Lie.Costs.PLAUSIBLE);
        } else if (action instanceof Action.Recover recover) {
            json.put("action", "recover").put("controller", recover.controller());
        }
        return json;
    }

    /** Returns one line, such as {@code kill controller=parent replica=leader}. */
    public static String describeAction(Action action) {
        ObjectNode json = formatAction(action);
        StringBuilder description = new StringBuilder(json.remove("action").asText());
        json.forEachEntry((name, value) -> description
                .append(' ')
                .append(name)
                .append('=')
                .append(value.toString().replace("\"", "")));
        return description.toString();
    }

    private static boolean hasPeers(String group, Peers peers, Network network) {
        return switch (peers) {
            case SWITCHES -> network.hasDomain(group);
            case PARENT -> !group.equals(Network.PARENT_GROUP);
            case CHILDREN -> !network.hasDomain(group);
        };
    }

    private static Lie.Costs parseCosts(JsonFields fields) {
        boolean isHonest = fields.getFlag("honest_costs");
        boolean isPlausible = fields.getFlag("plausible_costs");
        if (isHonest && isPlausible) {
            throw new IllegalArgumentException("honest_costs and plausible_costs are both true; expected at most one");
        }
        return isHonest ? Lie.Costs.HONEST : isPlausible ? Lie.Costs.PLAUSIBLE : Lie.Costs.NEAR_ZERO;
    }

    private static Target parseTarget(JsonFields fields) {
        List<String> present =
                Stream.of("srlg", "links", "switch").filter(fields::has).toList();
        if (present.size() != 1) {
            throw new IllegalArgumentException("found " + present + "; expected exactly one of srlg, links and switch");
        }
        return switch (present.get(0)) {
            case "srlg" -> new Target.Srlg(fields.getString("srlg"));
            case "links" -> new Target.Links(fields.getStrings("links"));
            default -> new Target.Switch(fields.getString("switch"));
        };
    }

    private static void checkReferences(Target target, Network network) {
        target.getLinkIds(network).forEach(network::getLinkIndex);
        target.getSwitchIds().forEach(network::getSwitchIndex);
    }

    private static void putTarget(ObjectNode json, Target target) {
        if (target instanceof Target.Srlg srlg) {
            json.put("srlg", srlg.id());
        } else if (target instanceof Target.Links links) {
            links.ids().forEach(json.putArray("links")::add);
        } else if (target instanceof Target.Switch element) {
            json.put("switch", element.id());
        }
    }

    private static void putFlag(ObjectNode json, String name, boolean value) {
        if (value) {
            json.put(name, true);
        }
    }

    private static String getRestoreName(Failure failure) {
        return switch (failure) {
            case KILL -> "restart";
            case PAUSE -> "resume";
            case ISOLATE -> "reconnect";
        };
    }

    private static String getName(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
