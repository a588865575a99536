package io.bulkhead.gateway.http;

import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;

/** Reads request bodies, and bounds the requests and bytes in progress, and with them every queue behind. */
final class Admission {
    private static final int MAX_REQUEST_COUNT = 2_048;
    private static final long MAX_BODY_BYTES = 64 << 20;

    private int requestCount;
    private long bodyByteCount;

    /** Returns the body. Fails with 413 as soon as it is known to be too large, or with 429. */
    Future<byte[]> admitRequest(RoutingContext context, int maxBodyBytes) {
        HttpServerRequest request = context.request();
        if (context.response().closed()) {
            throw createDisconnectionError();
        }
        String declaredLength = request.getHeader("Content-Length");
        if (declaredLength != null && Long.parseLong(declaredLength) > maxBodyBytes) {
            throw createSizeError(declaredLength, maxBodyBytes);
        }
        if (requestCount >= MAX_REQUEST_COUNT) {
            throw new ProblemException(429, "the gateway has " + MAX_REQUEST_COUNT + " requests in progress");
        }
        Buffer body = Buffer.buffer();
        Promise<byte[]> promise = Promise.promise();
        requestCount++;
        context.addEndHandler(unused -> {
            requestCount--;
            bodyByteCount -= body.length();
            promise.tryFail(createDisconnectionError());
        });
        request.handler(chunk -> {
            if (body.length() + chunk.length() > maxBodyBytes) {
                promise.tryFail(createSizeError("", maxBodyBytes));
            } else if (bodyByteCount + chunk.length() > MAX_BODY_BYTES) {
                promise.tryFail(new ProblemException(429, "the gateway has " + bodyByteCount + " bytes in progress"));
            } else if (!promise.future().isComplete()) {
                body.appendBuffer(chunk);
                bodyByteCount += chunk.length();
            }
        });
        request.endHandler(unused -> promise.tryComplete(body.getBytes()));
        if ("100-continue".equalsIgnoreCase(request.getHeader("Expect"))) {
            context.response().writeContinue();
        }
        return promise.future();
    }

    private static ProblemException createDisconnectionError() {
        return new ProblemException(400, "the connection closed before the body ended");
    }

    private static ProblemException createSizeError(String length, int maxBodyBytes) {
        return ProblemException.forField(413, "Content-Length", length, "must be at most " + maxBodyBytes + " bytes");
    }
}
