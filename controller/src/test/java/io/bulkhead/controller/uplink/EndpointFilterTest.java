package io.bulkhead.controller.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.EthernetHeader;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.protocol.ChildBoundary;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.Hello;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.routing.BoundaryFilter;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EndpointFilterTest {
    /** The child's two endpoints share a port. Flow 1 is a running stream, 2 a new one, and 3 a new IP flow. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newStreamWaitsWhileOnlyTheChildHasItsSourceOnASharedPort(boolean isSharedInParent) {
        EndpointEntry first =
                EndpointEntry.newBuilder().setId("bay-1").setPortGroup("0:9").build();
        EndpointEntry second = first.toBuilder().setId("bay-2").setNumber(1).build();
        ChildBoundary.Builder boundary = ChildBoundary.newBuilder();
        for (EndpointEntry endpoint : List.of(first, second)) {
            boundary.addEndpointsBuilder()
                    .setNumber(endpoint.getNumber())
                    .setAddressHash(BoundaryFilter.hashAddresses(endpoint))
                    .setPortGroup(isSharedInParent ? 0 : endpoint.getNumber());
        }
        EndpointFilter filter = new EndpointFilter(List.of(first, second), boundary.build());
        Hello.Builder hello = Hello.newBuilder();
        hello.getReportBuilder().addIngressesBuilder().setFlowKey(1);
        filter.recordHello(hello);
        FlowSpec plain = FlowSpec.newBuilder().setSource("bay-1").build();
        FlowSpec stream = plain.toBuilder()
                .setEthernet(EthernetHeader.getDefaultInstance())
                .build();

        Commands filtered = filter.filterCommands(Commands.newBuilder()
                .addIngresses(Ingress.newBuilder().setFlowKey(1).setSpec(stream))
                .addIngresses(Ingress.newBuilder().setFlowKey(2).setSpec(stream))
                .addIngresses(Ingress.newBuilder().setFlowKey(3).setSpec(plain))
                .build());

        assertThat(filtered.getIngressesList())
                .map(Ingress::getFlowKey)
                .isEqualTo(isSharedInParent ? List.of(1L, 2L, 3L) : List.of(1L, 3L));
    }
}
