package io.bulkhead.gateway.export;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.ObjectWriter;
import io.bulkhead.gateway.alarm.AlarmView;
import io.bulkhead.gateway.http.Json;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;

/**
 * Sends RFC 5424 messages with the octet counting of RFC 5425. Syslog has no acknowledgement, so each batch has its own
 * connection: a server that closes it only after this end's close, and without a reset, has read all of it.
 */
final class SyslogDestination implements Destination {
    /** A new context resumes no session, which rsyslog refuses to a client with a certificate. */
    interface ContextFactory {
        SSLContext createContext() throws IOException;
    }

    private static final int TLS_PORT = 6514;
    private static final int TCP_PORT = 514;
    private static final int TIMEOUT_MS = 10_000;

    /** A server that closes the connection by itself must not pass for one that answers this end's close. */
    private static final int EARLY_CLOSE_TIMEOUT_MS = 200;

    private static final int MAX_BATCH_SIZE = 2_000;
    private static final int AUDIT_FACILITY = 13;
    private static final int LOCAL0_FACILITY = 16;
    private static final int WARNING = 4;
    private static final int NOTICE = 5;

    /** Users' text can then neither end a line, nor reach a terminal as an escape sequence. */
    private static final ObjectWriter WRITER = Json.MAPPER.writer().with(JsonWriteFeature.ESCAPE_NON_ASCII);

    private final URI url;
    private final ContextFactory tls;
    private final String hostName;

    SyslogDestination(URI url, ContextFactory tls, String hostName) {
        this.url = url;
        this.tls = tls;
        this.hostName = hostName;
    }

    @Override
    public int getMaxBatchSize() {
        return MAX_BATCH_SIZE;
    }

    @Override
    public void sendEvents(List<ExportEvent> events) throws IOException {
        boolean usesTls = url.getScheme().endsWith("tls");
        int port = url.getPort() >= 0 ? url.getPort() : usesTls ? TLS_PORT : TCP_PORT;
        try (Socket tcp = new Socket()) {
            // A write to a server that has stopped reading has no timeout of its own.
            CompletableFuture<Void> completion = new CompletableFuture<>();
            var unused = completion
                    .orTimeout(3L * TIMEOUT_MS, TimeUnit.MILLISECONDS)
                    .whenComplete((result, failure) -> closeSocket(tcp));
            try {
                tcp.connect(new InetSocketAddress(url.getHost(), port), TIMEOUT_MS);
                tcp.setSoTimeout(TIMEOUT_MS);
                sendMessages(usesTls ? startTls(tcp, port) : tcp, events);
            } finally {
                completion.complete(null);
            }
        }
    }

    private Socket startTls(Socket tcp, int port) throws IOException {
        SSLSocket socket =
                (SSLSocket) tls.createContext().getSocketFactory().createSocket(tcp, url.getHost(), port, true);
        SSLParameters parameters = socket.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        socket.setSSLParameters(parameters);
        socket.startHandshake();
        return socket;
    }

    private void sendMessages(Socket socket, List<ExportEvent> events) throws IOException {
        OutputStream output = new BufferedOutputStream(socket.getOutputStream());
        for (ExportEvent event : events) {
            String message = "<" + computePriority(event) + ">1 " + event.time() + " " + hostName + " bulkhead - "
                    + event.type() + " - " + WRITER.writeValueAsString(event);
            output.write((message.length() + " " + message).getBytes(US_ASCII));
        }
        output.flush();
        if (hasClosedEarly(socket)) {
            throw new IOException("the server closed the connection before the end of the messages");
        }
        socket.shutdownOutput();
        socket.setSoTimeout(TIMEOUT_MS);
        if (socket.getInputStream().read() >= 0) {
            throw new IOException("the server sent data, which a syslog server does not");
        }
    }

    private static boolean hasClosedEarly(Socket socket) throws IOException {
        socket.setSoTimeout(EARLY_CLOSE_TIMEOUT_MS);
        try {
            socket.getInputStream().read();
            return true;
        } catch (SocketTimeoutException e) {
            return false;
        }
    }

    private static void closeSocket(Socket socket) {
        try {
            socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The severities of alarms are mapped as in RFC 5674. */
    private static int computePriority(ExportEvent event) {
        AlarmView alarm = event.alarm();
        if (alarm == null) {
            return event.audit() == null ? 8 * LOCAL0_FACILITY + WARNING : 8 * AUDIT_FACILITY + NOTICE;
        }
        return 8 * LOCAL0_FACILITY
                + (alarm.state().equals("raised") ? 1 + alarm.severity().ordinal() : NOTICE);
    }
}
