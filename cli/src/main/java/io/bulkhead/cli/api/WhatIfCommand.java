package io.bulkhead.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.bulkhead.client.ApiJson;
import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.Flow;
import io.bulkhead.model.FlowSpec;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "what-if",
        description = "Predict the result of a request or a cut, and change nothing.",
        subcommands = {WhatIfCommand.TryFlow.class, WhatIfCommand.AssessCut.class})
public final class WhatIfCommand {
    static String describeUnansweredDomain(String domain) {
        return "Domain " + domain + " did not answer: it counts as unreachable, and the links inside it are left out";
    }

    @Command(
            name = "flow",
            description = "Show the paths that 'flow put' would get. Exits with 3 if it would be refused.")
    static final class TryFlow extends ApiCommand {
        @Mixin
        private FlowSpecOptions specOptions;

        @Override
        protected int execute(BulkheadClient client) throws IOException {
            FlowSpec spec = specOptions.createSpec();
            JsonNode placement = client.sendJson("POST", "/v1/what-if/flows/" + spec.getId(), spec);
            boolean isPlaced = placement.path("placed").asBoolean();
            printResult(placement, () -> {
                printLine(
                        isPlaced
                                ? "Would be installed"
                                : "Would be refused with "
                                        + placement.path("reason").asText() + ": "
                                        + placement.path("detail").asText());
                for (JsonNode path : placement.path("paths")) {
                    printLine(path.path("role").asText() + ": "
                            + FlowText.formatPath(ApiJson.MAPPER.convertValue(path, Flow.Path.class)));
                }
            });
            return isPlaced ? 0 : ExitCodes.REFUSED_EXIT_CODE;
        }
    }

    @Command(
            name = "cut",
            description = "Show what the loss of an element would do. Exits with 3 if it would strand a flow.")
    static final class AssessCut extends ApiCommand {
        @Mixin
        private ElementOptions element;

        @Override
        protected int execute(BulkheadClient client) throws IOException {
            JsonNode cut = client.getJson(element.getPath("/v1/what-if/cuts"), element.getParameters());
            JsonNode stranded = cut.path("stranded_flows");
            JsonNode degraded = cut.path("degraded_flows");
            printResult(cut, () -> {
                printLine("Without " + element.formatName() + ": "
                        + cut.path("rerouted_flows").size() + " flows rerouted, " + degraded.size()
                        + " left without a standby, " + stranded.size() + " stranded");
                stranded.forEach(id -> printLine("stranded  " + id.asText()));
                degraded.forEach(id -> printLine("degraded  " + id.asText()));
            });
            cut.path("unanswered_domains").forEach(domain -> printMessage(describeUnansweredDomain(domain.asText())));
            return stranded.isEmpty() ? 0 : ExitCodes.REFUSED_EXIT_CODE;
        }
    }
}
