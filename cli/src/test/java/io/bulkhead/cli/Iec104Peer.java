package io.bulkhead.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.openmuc.j60870.ASdu;
import org.openmuc.j60870.ASduType;
import org.openmuc.j60870.CauseOfTransmission;
import org.openmuc.j60870.ClientConnectionBuilder;
import org.openmuc.j60870.Connection;
import org.openmuc.j60870.ConnectionEventListener;
import org.openmuc.j60870.Server;
import org.openmuc.j60870.ServerEventListener;
import org.openmuc.j60870.ie.IeQualifierOfInterrogation;
import org.openmuc.j60870.ie.IeQuality;
import org.openmuc.j60870.ie.IeScaledValue;
import org.openmuc.j60870.ie.InformationObject;

/** An IEC 60870-5-104 station on the j60870 library. Given a station's address, it interrogates that one instead. */
final class Iec104Peer {
    static final int POINT_COUNT = 500;

    private static final int POINTS_PER_ASDU = 20;
    private static final int STATION_ADDRESS = 1;
    private static final int STATION_INTERROGATION = 20;

    private record Listener(Consumer<ASdu> onAsdu) implements ConnectionEventListener {
        @Override
        public void newASdu(ASdu asdu) {
            onAsdu.accept(asdu);
        }

        @Override
        public void connectionClosed(IOException cause) {}

        @Override
        public void dataTransferStateChanged(boolean isStopped) {}
    }

    private Iec104Peer() {}

    public static void main(String[] arguments) throws Exception {
        if (arguments.length == 0) {
            serve();
        } else {
            System.out.println(interrogate(arguments[0]) + " points");
            System.exit(0);
        }
    }

    private static void serve() throws IOException {
        Server.builder().setMaxNumOfOutstandingIPdus(100).build().start(new ServerEventListener() {
            @Override
            public void connectionIndication(Connection connection) {
                connection.setConnectionListener(new Listener(request -> sendPoints(connection, request)));
            }

            @Override
            public void serverStoppedListeningIndication(IOException cause) {}

            @Override
            public void connectionAttemptFailed(IOException cause) {}
        });
    }

    /** Each point's value is its address. */
    private static void sendPoints(Connection connection, ASdu request) {
        try {
            connection.sendConfirmation(request);
            for (int first = 1; first <= POINT_COUNT; first += POINTS_PER_ASDU) {
                InformationObject[] points = IntStream.range(first, first + POINTS_PER_ASDU)
                        .mapToObj(address -> new InformationObject(
                                address, new IeScaledValue(address), new IeQuality(false, false, false, false, false)))
                        .toArray(InformationObject[]::new);
                connection.send(new ASdu(
                        ASduType.M_ME_NB_1,
                        false,
                        CauseOfTransmission.INTERROGATED_BY_STATION,
                        false,
                        false,
                        0,
                        STATION_ADDRESS,
                        points));
            }
            connection.sendActivationTermination(request);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the number of points that have the right value. */
    private static int interrogate(String address) throws Exception {
        AtomicInteger pointCount = new AtomicInteger();
        CompletableFuture<Integer> result = new CompletableFuture<>();
        try (Connection connection = new ClientConnectionBuilder(address).build()) {
            connection.startDataTransfer(new Listener(asdu -> {
                if (asdu.getTypeIdentification() == ASduType.M_ME_NB_1) {
                    pointCount.addAndGet((int) Arrays.stream(asdu.getInformationObjects())
                            .filter(point ->
                                    ((IeScaledValue) point.getInformationElements()[0][0]).getUnnormalizedValue()
                                            == point.getInformationObjectAddress())
                            .count());
                } else if (asdu.getCauseOfTransmission() == CauseOfTransmission.ACTIVATION_TERMINATION) {
                    result.complete(pointCount.get());
                }
            }));
            connection.interrogation(
                    STATION_ADDRESS,
                    CauseOfTransmission.ACTIVATION,
                    new IeQualifierOfInterrogation(STATION_INTERROGATION));
            return result.get(1, TimeUnit.MINUTES);
        }
    }
}
