package io.bulkhead.cli.switchcheck;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A test cannot change the machine's buffer sizes, so it edits the output of ss 6.1. */
class BufferCheckTest {
    private static final int SMALL_BYTES = 212_992;
    private static final int LARGE_BYTES = 512 << 20;
    private static final String SOCKETS = """
            p_raw UNCONN 0      0        *:eth1 * users:(("ovs-vswitchd",pid=7,fd=55)) skmem:(r0,rb%1$d,t0,tb%1$d,f0,w0,o168,bl0,d0)
            p_raw UNCONN 0      0        *:eth1 * users:(("tcpdump",pid=9,fd=4)) skmem:(r0,rb4096,t0,tb4096,f0,w0,o168,bl0,d0)
            p_raw UNCONN 0      0      [0]:*    * users:(("ovs-vswitchd",pid=7,fd=60)) skmem:(r0,rb%1$d,t0,tb%1$d,f0,w0,o0,bl0,d0)
            """;

    @Test
    void acceptsLargeBuffers() throws IOException {
        assertThat(listFaults(LARGE_BYTES, LARGE_BYTES, "eth1")).isEmpty();
    }

    @Test
    void findsADaemonThatStartedBeforeTheDefaultsWereRaised() throws IOException {
        assertThat(listFaults(LARGE_BYTES, SMALL_BYTES, "eth1"))
                .singleElement()
                .asString()
                .contains("buffers for eth1, sending are too small");
    }

    @Test
    void findsSmallDefaults() throws IOException {
        assertThat(listFaults(SMALL_BYTES, LARGE_BYTES, "eth1"))
                .flatMap(Fault::remedy)
                .containsExactly(
                        "sysctl -w net.core.rmem_default=16777216", "sysctl -w net.core.wmem_default=536870912");
    }

    @Test
    void requiresLargerBuffersForAFastPort() throws IOException {
        assertThat(listFaults(SMALL_BYTES, LARGE_BYTES, "eth1", 15_000_000))
                .flatMap(Fault::remedy)
                .contains("sysctl -w net.core.rmem_default=167772160", "sysctl -w net.core.wmem_default=1073741823");
    }

    @Test
    void doesNotAcceptAPortWhoseSocketItCannotSee() throws IOException {
        assertThat(listFaults(LARGE_BYTES, LARGE_BYTES, "eth2"))
                .singleElement()
                .asString()
                .contains("no socket of ovs-vswitchd was found for eth2");
    }

    private static List<Fault> listFaults(int defaultBytes, int socketBytes, String interfaceName) throws IOException {
        return listFaults(defaultBytes, socketBytes, interfaceName, 100_000);
    }

    private static List<Fault> listFaults(int defaultBytes, int socketBytes, String interfaceName, long lineRateKbps)
            throws IOException {
        List<Fault> faults = new ArrayList<>();
        Host host = command -> command[0].equals("ss") ? SOCKETS.formatted(socketBytes) : defaultBytes + "\n";
        new BufferCheck(host, faults).checkBuffers(List.of(interfaceName), lineRateKbps);
        return faults;
    }
}
