package io.bulkhead.controller.domain.transit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bulkhead.controller.domain.NeighbourMessage;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.pipeline.Frames;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NeighbourChannelTest {
    private static final int ETHERNET_HEADER_BYTES = 14;

    @ParameterizedTest
    @ValueSource(ints = {576, 1500, 9000})
    void noticesFitTheHostMtu(int hostMtu) throws InvalidProtocolBufferException {
        List<byte[]> payloads = new ArrayList<>();
        DataPlane dataPlane =
                Reflection.newProxy(DataPlane.class, (proxy, method, arguments) -> payloads.add((byte[]) arguments[1]));
        NeighbourChannel channel = new NeighbourChannel(1, hostMtu, dataPlane, 0);
        List<Integer> labels = IntStream.range(0, 1_000)
                .mapToObj(index -> DataPlane.MAX_LABEL - index)
                .toList();

        labels.forEach(channel::addFailedRoute);
        channel.sendDueFrames(1);

        List<Integer> sentLabels = new ArrayList<>();
        for (byte[] payload : payloads) {
            assertThat(Frames.encodeNeighbourMessage(payload)).hasSizeLessThan(ETHERNET_HEADER_BYTES + hostMtu);
            sentLabels.addAll(NeighbourMessage.parseFrom(payload).getFailedRoutesList());
        }
        assertThat(sentLabels).isEqualTo(labels);
    }
}
