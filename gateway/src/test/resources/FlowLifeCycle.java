import java.net.http.HttpClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import javax.net.ssl.SSLContext;
import org.openapitools.client.ApiClient;
import org.openapitools.client.ApiException;
import org.openapitools.client.api.FlowsApi;
import org.openapitools.client.api.NetworkApi;
import org.openapitools.client.model.Flow;
import org.openapitools.client.model.FlowSpec;

/** A user's program, which GeneratedClientIT compiles against the generated client. Returns what it observed. */
public record FlowLifeCycle(String url, String token, SSLContext sslContext, Runnable installFlow)
        implements Callable<List<String>> {
    @Override
    public List<String> call() throws ApiException {
        ApiClient client = new ApiClient()
                .setHttpClientBuilder(HttpClient.newBuilder().sslContext(sslContext))
                .setRequestInterceptor(request -> request.header("Authorization", "Bearer " + token));
        client.updateBaseUri(url);
        FlowsApi flows = new FlowsApi(client);
        List<String> observations = new ArrayList<>();
        FlowSpec spec = new FlowSpec()
                .source("pmu-1")
                .destination("pdc-1")
                .protocol(FlowSpec.ProtocolEnum.UDP)
                .port(4713)
                .bandwidthKbps(256)
                .maxLatencyUs(20_000)
                .addDiversityItem(FlowSpec.DiversityEnum.NODE);

        long revision = flows.putFlow("f1", spec, null, "*", null).getRevision();
        installFlow.run();
        Flow flow = flows.getFlow("f1", "5s", null);
        observations.add(flow.getState() + " over " + flow.getPaths().get(0).getDomains());

        flows.putFlow("f1", flow.getSpec().bandwidthKbps(512), "\"" + revision + "\"", null, null);
        flow = flows.listFlows(null, null, null, null, null, null, null, null, null, null, null).getFlows().get(0);
        observations.add(flow.getState() + " with " + flow.getSpec().getBandwidthKbps());

        flows.deleteFlow("f1", null, null);
        try {
            flows.getFlow("f1", null, null);
        } catch (ApiException e) {
            observations.add("status " + e.getCode());
        }
        observations.add(flows.getFlowHistory("f1").getEntries().size() + " changes");
        observations.add(new NetworkApi(client).getTopology().getBoundaryLinks().size() + " links");

        flows.putFlow("esp", spec.protocol(FlowSpec.ProtocolEnum._50).port(null), null, null, null);
        observations.add("protocol " + flows.getFlow("esp", null, null).getSpec().getProtocol());
        return observations;
    }
}
