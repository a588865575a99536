package io.bulkhead.replication;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.Socket;
import java.util.Set;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSocket;
import org.apache.ratis.util.IOUtils;

/**
 * A blocking, mutually authenticated connection between two replicas. One side sends requests and the other answers
 * each in turn. A frame is the protocol version and the frame's type (one byte each), a length (four bytes), and a body.
 */
final class PeerConnection {
    /** The ordinals are part of the protocol. */
    enum FrameType {
        REPLY,
        REFUSAL,
        GET_STATE,
        REQUEST_VOTE,
        APPEND_ENTRIES,
        INSTALL_SNAPSHOT,
        HEARTBEAT,
        SURVEY,
        START_ELECTION,
        RECORD_STOP,
        CALL,
        /** Precedes the answer to a request that arrives slowly. The request may be waiting in buffers on the way. */
        PROGRESS,
        /** Precedes an answer, and asks for a new connection, on which the server presents its new certificate. */
        RENEW,
        /** The leader expects a pause of its process. */
        PAUSE_WARNING
    }

    @SuppressWarnings("ArrayRecordComponent") // Frames are never compared, and a copy would cost a megabyte.
    record Frame(FrameType type, byte[] body) {}

    /** Is told of each TLS record of a body but the first. */
    interface ProgressListener {
        void onProgress() throws IOException;
    }

    /** Raised with the format of the directory, so that an older replica gets no records that it would misread. */
    private static final int PROTOCOL_VERSION = 5;

    private static final int MAX_BODY_BYTES = 2 * RatisSettings.MAX_REQUEST_BYTES;
    private static final int TLS_RECORD_BYTES = 16_384;
    private static final FrameType[] FRAME_TYPES = FrameType.values();

    private final String peerId;
    private final DataInputStream input;
    private final DataOutputStream output;

    /** Runs the TLS handshake on {@code socket}, which the caller closes, and checks the peer's certificate. */
    PeerConnection(Socket socket, SSLContext context, boolean isClient, Set<String> expectedPeerIds)
            throws IOException {
        socket.setTcpNoDelay(true);
        SSLSocket tls = (SSLSocket) context.getSocketFactory().createSocket(socket, null, socket.getPort(), true);
        tls.setUseClientMode(isClient);
        tls.setNeedClientAuth(true);
        tls.setEnabledProtocols(new String[] {"TLSv1.3"});
        tls.startHandshake();
        String subject = tls.getSession().getPeerPrincipal().getName();
        peerId = getCommonName(subject);
        if (!expectedPeerIds.contains(peerId)) {
            throw new SSLPeerUnverifiedException("certificate " + subject + " is not one of " + expectedPeerIds);
        }
        input = new DataInputStream(new BufferedInputStream(tls.getInputStream(), TLS_RECORD_BYTES));
        output = new DataOutputStream(new BufferedOutputStream(tls.getOutputStream(), TLS_RECORD_BYTES));
    }

    String getPeerId() {
        return peerId;
    }

    void write(FrameType type, byte[] body) throws IOException {
        write(type, body, () -> {});
    }

    void write(FrameType type, byte[] body, ProgressListener listener) throws IOException {
        output.writeByte(PROTOCOL_VERSION);
        output.writeByte(type.ordinal());
        output.writeInt(body.length);
        for (int offset = 0; offset < body.length; offset += TLS_RECORD_BYTES) {
            if (offset > 0) {
                listener.onProgress();
            }
            output.write(body, offset, Math.min(TLS_RECORD_BYTES, body.length - offset));
        }
        output.flush();
    }

    Frame read(ProgressListener listener) throws IOException {
        UnsupportedFormatException.checkVersion("a frame from " + peerId, input.readUnsignedByte(), PROTOCOL_VERSION);
        int type = input.readUnsignedByte();
        int length = input.readInt();
        if (type >= FRAME_TYPES.length || length < 0 || length > MAX_BODY_BYTES) {
            throw new ProtocolException(peerId + " sent an invalid frame of type " + type + " and length " + length);
        }
        byte[] body = new byte[length];
        for (int offset = 0; offset < length; offset += TLS_RECORD_BYTES) {
            if (offset > 0) {
                listener.onProgress();
            }
            input.readFully(body, offset, Math.min(TLS_RECORD_BYTES, length - offset));
        }
        return new Frame(FRAME_TYPES[type], body);
    }

    /** Closes the TCP socket under a connection, which never blocks and fails any read or write in progress. */
    static void abort(Socket socket) {
        IOUtils.cleanup(null, socket);
    }

    @SuppressWarnings("BanJNDI") // LdapName only parses a string.
    private static String getCommonName(String subject) throws SSLPeerUnverifiedException {
        try {
            for (Rdn part : new LdapName(subject).getRdns()) {
                if (part.getType().equals("CN")) {
                    return part.getValue().toString();
                }
            }
        } catch (InvalidNameException e) {
            throw new SSLPeerUnverifiedException("certificate " + subject + " has an invalid name: " + e);
        }
        throw new SSLPeerUnverifiedException("certificate " + subject + " has no common name");
    }
}
