package io.bulkhead.cli;

import java.io.DataInputStream;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.plc4x.java.iec608705104.readwrite.APDU;
import org.apache.plc4x.java.iec608705104.readwrite.APDUIFormat;
import org.apache.plc4x.java.iec608705104.readwrite.APDUSFormat;
import org.apache.plc4x.java.iec608705104.readwrite.APDUUFormatStartDataTransferActivation;
import org.apache.plc4x.java.iec608705104.readwrite.APDUUFormatStartDataTransferConfirmation;
import org.apache.plc4x.java.iec608705104.readwrite.ASDU;
import org.apache.plc4x.java.iec608705104.readwrite.CauseOfTransmission;
import org.apache.plc4x.java.iec608705104.readwrite.InformationObject;
import org.apache.plc4x.java.iec608705104.readwrite.InformationObjectWithoutTime_INTERROGATION_COMMAND;
import org.apache.plc4x.java.iec608705104.readwrite.InformationObjectWithoutTime_MEASURED_VALUE_SCALED_VALUE;
import org.apache.plc4x.java.iec608705104.readwrite.QualifierOfInterrogation;
import org.apache.plc4x.java.iec608705104.readwrite.QualityDescriptor;
import org.apache.plc4x.java.iec608705104.readwrite.ScaledValue;
import org.apache.plc4x.java.iec608705104.readwrite.TypeIdentification;
import org.apache.plc4x.java.spi.generation.ByteOrder;
import org.apache.plc4x.java.spi.generation.ReadBufferByteBased;
import org.apache.plc4x.java.spi.generation.WriteBufferByteBased;

/** An IEC 60870-5-104 station on the codec of Apache PLC4X. Given a station's address, it interrogates that one instead. */
final class Iec104Peer {
    static final int POINT_COUNT = 500;

    private static final int PORT = 2404;
    private static final int TIMEOUT_MS = 60_000;
    private static final int POINTS_PER_ASDU = 20;
    private static final int STATION_ADDRESS = 1;
    private static final short STATION_INTERROGATION = 20;

    // The first control fields of the frames without a sequence number.
    private static final int START_ACTIVATION = 0x07;
    private static final int START_CONFIRMATION = 0x0b;
    private static final int SUPERVISORY = 0x01;

    private final Socket socket;
    private int sentCount;
    private int receivedCount;

    private Iec104Peer(Socket socket) throws Exception {
        this.socket = socket;
        socket.setSoTimeout(TIMEOUT_MS);
    }

    public static void main(String[] arguments) throws Exception {
        if (arguments.length > 0) {
            try (Socket socket = new Socket(arguments[0], PORT)) {
                System.out.println(new Iec104Peer(socket).interrogateStation() + " points");
            }
            return;
        }
        try (ServerSocket server = new ServerSocket(PORT)) {
            while (true) {
                try (Socket socket = server.accept()) {
                    new Iec104Peer(socket).answerInterrogation();
                }
            }
        }
    }

    /** Each point's value is its address. */
    private void answerInterrogation() throws Exception {
        receiveFrame(APDUUFormatStartDataTransferActivation.class);
        sendFrame(new APDUUFormatStartDataTransferConfirmation(START_CONFIRMATION));
        ASDU request = receiveAsdu();
        sendAsdu(
                CauseOfTransmission.CONFIRMATION_ACTIVATION_ACTCON,
                request.getTypeIdentification(),
                request.getInformationObjects());
        for (int first = 1; first <= POINT_COUNT; first += POINTS_PER_ASDU) {
            sendAsdu(
                    CauseOfTransmission.INTERROGATED_BY_GENERAL_INTERROGATION_INROGEN,
                    TypeIdentification.MEASURED_VALUE_SCALED_VALUE,
                    IntStream.range(first, first + POINTS_PER_ASDU)
                            .mapToObj(Iec104Peer::createPoint)
                            .toList());
        }
        sendAsdu(
                CauseOfTransmission.TERMINATION_ACTIVATION_ACTTERM,
                request.getTypeIdentification(),
                request.getInformationObjects());
        receiveFrame(APDUSFormat.class);
    }

    private static InformationObject createPoint(int address) {
        return new InformationObjectWithoutTime_MEASURED_VALUE_SCALED_VALUE(
                address, new ScaledValue((short) address), new QualityDescriptor(false, false, false, false, false));
    }

    /** Returns the number of points that have the right value. */
    private long interrogateStation() throws Exception {
        sendFrame(new APDUUFormatStartDataTransferActivation(START_ACTIVATION));
        receiveFrame(APDUUFormatStartDataTransferConfirmation.class);
        sendAsdu(
                CauseOfTransmission.ACTIVATION_ACT,
                TypeIdentification.INTERROGATION_COMMAND,
                List.of(new InformationObjectWithoutTime_INTERROGATION_COMMAND(
                        0, new QualifierOfInterrogation(STATION_INTERROGATION))));
        long pointCount = 0;
        for (ASDU asdu = receiveAsdu();
                asdu.getCauseOfTransmission() != CauseOfTransmission.TERMINATION_ACTIVATION_ACTTERM;
                asdu = receiveAsdu()) {
            pointCount += asdu.getInformationObjects().stream()
                    .filter(object -> object instanceof InformationObjectWithoutTime_MEASURED_VALUE_SCALED_VALUE point
                            && point.getSva().getValue() == point.getAddress())
                    .count();
        }
        sendFrame(new APDUSFormat(SUPERVISORY, receivedCount << 1));
        return pointCount;
    }

    private void sendAsdu(CauseOfTransmission cause, TypeIdentification type, List<InformationObject> objects)
            throws Exception {
        ASDU asdu = new ASDU(type, false, false, false, cause, (short) 0, STATION_ADDRESS, objects);
        sendFrame(new APDUIFormat(sentCount++ << 1, receivedCount << 1, asdu));
    }

    private ASDU receiveAsdu() throws Exception {
        receivedCount++;
        return receiveFrame(APDUIFormat.class).getAsdu();
    }

    private void sendFrame(APDU frame) throws Exception {
        WriteBufferByteBased buffer = new WriteBufferByteBased(frame.getLengthInBytes(), ByteOrder.LITTLE_ENDIAN);
        frame.serialize(buffer);
        socket.getOutputStream().write(buffer.getBytes());
    }

    private <T extends APDU> T receiveFrame(Class<T> expectedType) throws Exception {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        byte startByte = input.readByte();
        int length = input.readUnsignedByte();
        byte[] bytes = ByteBuffer.allocate(2 + length)
                .put(startByte)
                .put((byte) length)
                .put(input.readNBytes(length))
                .array();
        return expectedType.cast(APDU.staticParse(new ReadBufferByteBased(bytes, ByteOrder.LITTLE_ENDIAN)));
    }
}
