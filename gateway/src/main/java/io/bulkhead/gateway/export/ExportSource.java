package io.bulkhead.gateway.export;

import io.bulkhead.gateway.alarm.AlarmElements;
import io.bulkhead.gateway.alarm.AlarmView;
import io.bulkhead.gateway.parent.ParentLink;
import io.bulkhead.protocol.AlarmRecord;
import io.bulkhead.protocol.ExportPage;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.ReadExport;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;

/** Gives an exporter's thread blocking access to the state of the event loop. */
public record ExportSource(Context context, ParentLink parent, AlarmElements elements) {
    /** Keeps an event below the 8 KB at which syslog servers truncate it by default. */
    private static final int MAX_ELEMENT_COUNT = 10;

    /** @throws ExecutionException if the parent does not answer */
    ExportPage readPage(ReadExport.Log log, long afterSequence) throws ExecutionException, InterruptedException {
        ReadExport.Builder read = ReadExport.newBuilder().setLog(log).setAfterSequence(afterSequence);
        return awaitResult(() -> parent.sendRequest(GatewayMessage.newBuilder().setReadExport(read)))
                .getExportPage();
    }

    List<AlarmView> describeAlarms(List<AlarmRecord> alarms) throws ExecutionException, InterruptedException {
        return awaitResult(() -> elements.describeAlarms(alarms, MAX_ELEMENT_COUNT));
    }

    private <T> T awaitResult(Supplier<Future<T>> task) throws ExecutionException, InterruptedException {
        Promise<T> result = Promise.promise();
        context.runOnContext(unused ->
                Future.succeededFuture().compose(ignored -> task.get()).onComplete(result));
        return result.future().toCompletionStage().toCompletableFuture().get();
    }
}
