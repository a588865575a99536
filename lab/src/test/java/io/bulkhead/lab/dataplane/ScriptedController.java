package io.bulkhead.lab.dataplane;

import static io.bulkhead.softswitch.pipeline.Messages.FACTORY;

import io.bulkhead.deployment.Deployment;
import io.bulkhead.deployment.ProcessNames;
import io.bulkhead.deployment.SwitchesConfig;
import io.bulkhead.softswitch.pipeline.Messages;
import io.bulkhead.transport.Address;
import io.bulkhead.transport.Credentials;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLServerSocket;
import javax.net.ssl.TrustManager;
import org.projectfloodlight.openflow.protocol.OFMessage;
import org.projectfloodlight.openflow.protocol.OFType;

/** A blocking OpenFlow controller over mutual TLS, for the only switch of a domain. */
final class ScriptedController implements AutoCloseable {
    private static final int TIMEOUT_MS = 60_000;

    private final Credentials credentials;
    private final SSLServerSocket server;
    private final List<OFMessage> asynchronousMessages = new ArrayList<>();
    private Socket connection = new Socket();

    /** Listens as the first replica of {@code domain}, and makes it the only controller that the switch dials. */
    ScriptedController(Deployment deployment, String domain) throws IOException, GeneralSecurityException {
        credentials =
                deployment.getProcess(ProcessNames.getReplicaName(domain, 1)).loadCredentials();
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(
                new KeyManager[] {credentials.createOpenFlowKeyManager()},
                new TrustManager[] {credentials.createTrustManager(peer -> peer.isSwitchOf(domain))},
                null);
        server = (SSLServerSocket)
                context.getServerSocketFactory().createServerSocket(0, 0, InetAddress.getLoopbackAddress());
        server.setNeedClientAuth(true);
        server.setSoTimeout(TIMEOUT_MS);
        deployment
                .getProcess(ProcessNames.getSwitchesName(domain))
                .writeConfig(new SwitchesConfig(domain, List.of(new Address(Address.LOOPBACK, server.getLocalPort()))));
    }

    void acceptSwitch() throws IOException {
        connection.close();
        connection = server.accept();
        connection.setSoTimeout(TIMEOUT_MS);
        if (readMessage().getType() != OFType.HELLO) {
            throw new IOException("the first message of the switch is not HELLO");
        }
        execute(FACTORY.buildHello().build());
    }

    /** Sends {@code messages}, and waits for a barrier reply. */
    void execute(OFMessage... messages) throws IOException {
        for (OFMessage message : messages) {
            connection.getOutputStream().write(Messages.encode(message));
        }
        connection.getOutputStream().write(Messages.encode(FACTORY.barrierRequest()));
        for (OFMessage reply = readMessage(); reply.getType() != OFType.BARRIER_REPLY; reply = readMessage()) {
            asynchronousMessages.add(reply);
        }
    }

    /** Returns what the switch has sent so far, other than replies. */
    List<OFMessage> getAsynchronousMessages() throws IOException {
        execute();
        return List.copyOf(asynchronousMessages);
    }

    OFMessage readMessage() throws IOException {
        DataInputStream input = new DataInputStream(connection.getInputStream());
        int header = input.readInt();
        byte[] message = ByteBuffer.allocate(header & 0xFFFF).putInt(header).array();
        input.readFully(message, Integer.BYTES, message.length - Integer.BYTES);
        return Messages.decode(message);
    }

    @Override
    public void close() throws IOException {
        connection.close();
        server.close();
        credentials.close();
    }
}
