package io.bulkhead.gateway.http;

import io.bulkhead.model.SharedUsage;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;

/** Reads request bodies, and bounds the requests and bytes in progress, and with them every queue behind. */
final class Admission {
    private static final int MAX_ANONYMOUS_REQUEST_COUNT = 32;
    private static final int MAX_REQUEST_COUNT = 2_048;
    private static final long MAX_BODY_BYTES = 64 << 20;

    private final SharedUsage requests = new SharedUsage();
    private final SharedUsage bodyBytes = new SharedUsage();

    /** Returns the body. Fails with 413 as soon as it is known to be too large, or with 429. */
    Future<byte[]> admitRequest(RoutingContext context, String owner, int maxBodyBytes) {
        HttpServerRequest request = context.request();
        if (context.response().closed()) {
            throw createDisconnectionError();
        }
        String declaredLength = request.getHeader("Content-Length");
        if (declaredLength != null && Long.parseLong(declaredLength) > maxBodyBytes) {
            throw createSizeError(declaredLength, maxBodyBytes);
        }
        if (!requests.hasRoom(owner, 1, MAX_REQUEST_COUNT)) {
            throw ProblemException.forUsage(requests, owner, "requests in progress");
        }
        Buffer body = Buffer.buffer();
        Promise<byte[]> promise = Promise.promise();
        requests.addAmount(owner, 1);
        context.addEndHandler(unused -> {
            requests.addAmount(owner, -1);
            bodyBytes.addAmount(owner, -body.length());
            promise.tryFail(createDisconnectionError());
        });
        request.handler(chunk -> {
            if (body.length() + chunk.length() > maxBodyBytes) {
                promise.tryFail(createSizeError("", maxBodyBytes));
            } else if (!bodyBytes.hasRoom(owner, chunk.length(), MAX_BODY_BYTES)) {
                promise.tryFail(ProblemException.forUsage(bodyBytes, owner, "bytes in progress"));
            } else if (!promise.future().isComplete()) {
                body.appendBuffer(chunk);
                bodyBytes.addAmount(owner, chunk.length());
            }
        });
        request.endHandler(unused -> promise.tryComplete(body.getBytes()));
        if ("100-continue".equalsIgnoreCase(request.getHeader("Expect"))) {
            context.response().writeContinue();
        }
        return promise.future();
    }

    /** Anyone can send these, so they get few of the slots. */
    Future<byte[]> admitAnonymousRequest(RoutingContext context, int maxBodyBytes) {
        if (requests.getAmount("") >= MAX_ANONYMOUS_REQUEST_COUNT) {
            throw new ProblemException(429, "the gateway has " + MAX_ANONYMOUS_REQUEST_COUNT + " logins in progress");
        }
        return admitRequest(context, "", maxBodyBytes);
    }

    private static ProblemException createDisconnectionError() {
        return new ProblemException(400, "the connection closed before the body ended");
    }

    private static ProblemException createSizeError(String length, int maxBodyBytes) {
        return ProblemException.forField(413, "Content-Length", length, "must be at most " + maxBodyBytes + " bytes");
    }
}
