package io.bulkhead.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PortAllocatorTest {
    @Test
    void reservedPortIsNotAllocatedAgain() throws IOException {
        int port;
        try (PortAllocator stopped = new PortAllocator()) {
            port = stopped.allocatePort();
        }
        try (PortAllocator resumed = new PortAllocator();
                PortAllocator other = new PortAllocator(port)) {
            resumed.reservePorts(List.of(port));

            assertThat(other.allocatePort()).isNotEqualTo(port);
        }
    }

    @Test
    void concurrentAllocatorsNeverShareAPort() throws IOException {
        try (PortAllocator first = new PortAllocator();
                PortAllocator second = new PortAllocator()) {
            List<Integer> ports = new ArrayList<>();
            for (int count = 0; count < 500; count++) {
                ports.add(first.allocatePort());
                ports.add(second.allocatePort());
            }

            assertThat(ports).doesNotHaveDuplicates().allMatch(port -> port < 32_768);
        }
    }
}
