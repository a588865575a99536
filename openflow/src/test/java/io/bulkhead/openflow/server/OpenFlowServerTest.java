package io.bulkhead.openflow.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.SwitchEntry;
import io.bulkhead.openflow.session.SwitchDriver;
import io.bulkhead.softswitch.pipeline.Messages;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.projectfloodlight.openflow.protocol.OFMessage;
import org.projectfloodlight.openflow.protocol.OFType;
import org.projectfloodlight.openflow.types.DatapathId;

class OpenFlowServerTest {
    private static final long DATAPATH_ID = 42;

    private final EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final ExecutorService driverThread = Executors.newSingleThreadExecutor();
    private X509Bundle authority;
    private OpenFlowServer server;

    @BeforeEach
    void startServer() throws Exception {
        authority = new CertificateBuilder()
                .subject("CN=authority")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        SslContext sslContext = SslContextBuilder.forServer(
                        issueCertificate("controller").toKeyManagerFactory())
                .trustManager(authority.toTrustManagerFactory())
                .build();
        DomainInventory inventory = DomainInventory.newBuilder()
                .addSwitches(SwitchEntry.newBuilder().setDatapathId(DATAPATH_ID))
                .build();
        server = OpenFlowServer.start(
                new ServerBootstrap().group(group).channel(NioServerSocketChannel.class),
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                new OpenFlowServer.Tls(
                        () -> sslContext,
                        certificate ->
                                certificate.getSubjectX500Principal().getName().equals("CN=switch")),
                new SwitchDriver(inventory, driverThread),
                driverThread);
    }

    @AfterEach
    void stopServer() {
        server.close();
        group.shutdownGracefully(0, 10, TimeUnit.SECONDS).syncUninterruptibly();
        driverThread.shutdownNow();
    }

    @Test
    void acceptsSwitchWithNewerHelloAndExtensions() throws Exception {
        try (Socket socket = connect("switch")) {
            socket.getOutputStream().write(HexFormat.of().parseHex("0600000800000001"));
            socket.getOutputStream().write(HexFormat.of().parseHex("04040010000000004f4e460000000777"));
            assertThat(readMessage(socket).getType()).isEqualTo(OFType.HELLO);
            OFMessage features = Messages.FACTORY
                    .buildFeaturesReply()
                    .setXid(readMessage(socket).getXid())
                    .setDatapathId(DatapathId.of(DATAPATH_ID))
                    .build();
            socket.getOutputStream().write(Messages.encode(features));

            assertThat(readMessage(socket).getType()).isEqualTo(OFType.STATS_REQUEST);
            assertThat(readMessage(socket).getType()).isEqualTo(OFType.SET_ASYNC);
            assertThat(readMessage(socket).getType()).isEqualTo(OFType.ROLE_REQUEST);
        }
    }

    @Test
    void sendsNothingToPeerWithAnotherRole() throws Exception {
        try (Socket socket = connect("gateway")) {
            assertDisconnected(socket);
        }
    }

    @Test
    void sendsNothingToPeerWithoutCertificate() throws Exception {
        try (Socket socket = connect(new KeyManager[0])) {
            assertDisconnected(socket);
        }
    }

    /** A length below the header's, OpenFlow 1.0, and a features reply without a body. */
    @ParameterizedTest
    @ValueSource(strings = {"0402000400000001", "0100000800000001", "0406000800000002"})
    void closesConnectionAfterMalformedMessage(String messageHex) throws Exception {
        try (Socket socket = connect("switch")) {
            readMessage(socket);
            readMessage(socket);
            readMessage(socket);
            socket.getOutputStream().write(HexFormat.of().parseHex(messageHex));
            assertDisconnected(socket);
        }
    }

    private X509Bundle issueCertificate(String name) throws Exception {
        return new CertificateBuilder().subject("CN=" + name).buildIssuedBy(authority);
    }

    private Socket connect(String name) throws Exception {
        return connect(issueCertificate(name).toKeyManagerFactory().getKeyManagers());
    }

    private Socket connect(KeyManager[] keyManagers) throws Exception {
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keyManagers, new TrustManager[] {authority.toTrustManager()}, null);
        Socket socket = context.getSocketFactory()
                .createSocket(
                        server.getAddress().getAddress(), server.getAddress().getPort());
        socket.setSoTimeout(15_000);
        return socket;
    }

    private static void assertDisconnected(Socket socket) {
        assertThatThrownBy(() -> readMessage(socket))
                .isInstanceOf(IOException.class)
                .isNotInstanceOf(SocketTimeoutException.class);
    }

    private static OFMessage readMessage(Socket socket) throws IOException {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        int header = input.readInt();
        byte[] message = ByteBuffer.allocate(header & 0xffff).putInt(header).array();
        input.readFully(message, Integer.BYTES, message.length - Integer.BYTES);
        return Messages.decode(message);
    }
}
