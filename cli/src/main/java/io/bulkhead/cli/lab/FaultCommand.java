package io.bulkhead.cli.lab;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bulkhead.lab.cluster.LabDirectory;
import io.bulkhead.lab.supervisor.SupervisorClient;
import io.bulkhead.lab.workload.Action;
import io.bulkhead.lab.workload.EventJson;
import io.bulkhead.model.io.JsonFields;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "fault",
        description = "Applies one scenario action to a running lab.",
        footer = {
            "%nExamples:",
            "  bulkhead lab fault cut --srlg long-haul-1 --directory DIR",
            "  bulkhead lab fault kill --controller parent --replica leader --directory DIR",
            "  bulkhead lab fault restart --controller parent --disk empty --directory DIR"
        })
final class FaultCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(
            paramLabel = "ACTION",
            description = "cut, repair, kill, restart, pause, resume, isolate, reconnect, compromise or recover.")
    private String action;

    @Option(names = "--directory", required = true, paramLabel = "DIR", description = "The directory of 'lab up'.")
    private Path labDirectory;

    @Option(names = "--srlg", paramLabel = "ID", description = "cut, repair: the links of an SRLG.")
    private @Nullable String srlg;

    @Option(names = "--links", split = ",", paramLabel = "ID", description = "cut, repair: links.")
    private @Nullable List<String> links;

    @Option(names = "--switch", paramLabel = "ID", description = "cut, repair: a switch.")
    private @Nullable String switchId;

    @Option(names = "--silent", description = "cut: no port reports loss of signal.")
    private boolean isSilent;

    @Option(names = "--controller", paramLabel = "GROUP", description = "parent, or a domain ID.")
    private @Nullable String controller;

    @Option(names = "--replica", description = "kill, pause, isolate: leader, follower or all.")
    private @Nullable String replica;

    @Option(names = "--from", description = "isolate: lose only the switches, the parent or the children.")
    private @Nullable String from;

    @Option(names = "--disk", description = "restart: kept (default), empty, or old (as after the initial load).")
    private @Nullable String disk;

    @Option(names = "--behavior", description = "compromise: what the group does, such as blackhole.")
    private @Nullable String behavior;

    @Option(names = "--honest-costs", description = "compromise: a blackhole advertises its true costs.")
    private boolean hasHonestCosts;

    @Option(
            names = "--plausible-costs",
            description = "compromise: false costs are no lower than the speed of light allows.")
    private boolean hasPlausibleCosts;

    @Override
    public Integer call() throws IOException, InterruptedException {
        String effect = new SupervisorClient(new LabDirectory(labDirectory)).applyAction(parseAction());
        spec.commandLine().getOut().println(effect);
        return ExitCode.OK;
    }

    private Action parseAction() {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        json.put("action", action).put("srlg", srlg).put("switch", switchId).put("silent", isSilent ? true : null);
        json.put("controller", controller)
                .put("replica", replica)
                .put("from", from)
                .put("disk", disk);
        json.put("behavior", behavior).put("honest_costs", hasHonestCosts ? true : null);
        json.put("plausible_costs", hasPlausibleCosts ? true : null);
        if (links != null) {
            links.forEach(json.putArray("links")::add);
        }
        JsonFields fields = new JsonFields(json);
        Action parsed = EventJson.parseAction(fields);
        EventJson.checkFieldNames(fields, parsed);
        return parsed;
    }
}
