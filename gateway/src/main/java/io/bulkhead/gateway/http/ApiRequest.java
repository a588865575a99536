package io.bulkhead.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.bulkhead.model.FlowSpecs;
import io.bulkhead.model.InvalidFieldException;
import io.bulkhead.model.Receivers;
import io.bulkhead.protocol.Caller;
import io.bulkhead.protocol.TokenRecord;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.RoutingContext;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A request whose caller is authorized and whose body has arrived. */
public final class ApiRequest {
    private final RoutingContext context;
    private final TokenRecord token;
    private final byte[] body;
    private final Supplier<Future<?>> revocationCheck;
    private final ResponseBudget responseBudget;
    private final WorkerQueue workerQueue;

    /** Set once the request is a change for the parent. No later error may hide that it was applied. */
    private volatile boolean isChange;

    ApiRequest(
            RoutingContext context,
            TokenRecord token,
            byte[] body,
            Supplier<Future<?>> revocationCheck,
            ResponseBudget responseBudget,
            WorkerQueue workerQueue) {
        this.workerQueue = workerQueue;
        this.responseBudget = responseBudget;
        this.revocationCheck = revocationCheck;
        this.context = context;
        this.token = token;
        this.body = body;
    }

    /** Returns the caller's token, or the default instance for an operation that needs none. */
    public TokenRecord getToken() {
        return token;
    }

    /** Returns the name under which this request's resources are counted. */
    public String getOwner() {
        return token.getName();
    }

    /** Hashes {@code value} with the secret of the caller's token. */
    long computeKeyedHash(long value) {
        return computeHash(
                Objects.requireNonNull(Authorizer.findSecret(context.request())),
                Long.toString(value).getBytes(UTF_8));
    }

    public String getPathId(String name) {
        return FlowSpecs.validateId(name, Objects.requireNonNull(context.pathParam(name)));
    }

    /** As {@link #getPathId}, but also accepts "ID/RECEIVER", whose slash is %2F in the path. */
    public String getPathFlowId(String name) {
        return Receivers.validateFlowId(name, Objects.requireNonNull(context.pathParam(name)));
    }

    public @Nullable String findHeader(String name) {
        return context.request().getHeader(name);
    }

    public @Nullable String findParameter(String name) {
        return context.queryParams().get(name);
    }

    public Set<String> getParameterNames() {
        return context.queryParams().names();
    }

    public long getLongParameter(String name, long minimum, long maximum, long defaultValue) {
        String text = findParameter(name);
        return text == null ? defaultValue : parseLong(name, text, minimum, maximum);
    }

    /** Accepts an RFC 3339 time, a date for its start in UTC, or Unix milliseconds. */
    public long getTimeParameterMs(String name, long defaultValue) {
        String text = findParameter(name);
        if (text == null) {
            return defaultValue;
        }
        // Fewer digits are more likely a year, or Unix seconds.
        if (text.matches("[0-9]{12,15}")) {
            return Long.parseLong(text);
        }
        try {
            // A query string turns an unescaped + into a space.
            String time = text.length() == "2027-01-31".length() ? text + "T00:00:00Z" : text.replace(' ', '+');
            return OffsetDateTime.parse(time).toInstant().toEpochMilli();
        } catch (DateTimeParseException | ArithmeticException e) {
            throw new InvalidFieldException(
                    name,
                    text,
                    "must be a date in UTC such as 2027-01-31, a time with its offset such as 2027-01-31T08:00:00+01:00, or Unix milliseconds");
        }
    }

    public boolean getFlagParameter(String name) {
        String text = Objects.requireNonNullElse(findParameter(name), "false");
        if (!text.equals("true") && !text.equals("false")) {
            throw new InvalidFieldException(name, text, "must be true or false");
        }
        return text.equals("true");
    }

    public int getBodyLength() {
        return body.length;
    }

    /** May be called on any thread. */
    public JsonNode parseBody() {
        return Json.parseBody(body);
    }

    public RequestObject parseObject(String... fieldNames) {
        return new RequestObject("body", parseBody(), fieldNames);
    }

    public HttpConnection getConnection() {
        return context.request().connection();
    }

    public HttpServerResponse getResponse() {
        return context.response();
    }

    /** Runs {@code action} on the event loop when the response has ended or the client has disconnected. */
    public void addEndHandler(Runnable action) {
        context.addEndHandler(unused -> action.run());
    }

    public Future<Void> sendJson(int status, Object value) {
        return sendBody(status, "application/json", Json.encodeValue(value));
    }

    /** Encodes a large response on a worker thread, so that it delays no event. */
    public Future<Void> sendLargeJson(Supplier<Object> valueSupplier) {
        return sendSnapshotJson(() -> Future.succeededFuture(valueSupplier));
    }

    /** As {@link #sendLargeJson}, but calls {@code takeSnapshot} on the event loop, and only once a worker is free. */
    public Future<Void> sendSnapshotJson(Supplier<Future<Supplier<Object>>> takeSnapshot) {
        return runAtTurn(() -> takeSnapshot
                        .get()
                        .compose(valueSupplier -> context.vertx()
                                .executeBlocking(() -> reserveBody(Json.encodeValue(valueSupplier.get())), false)))
                .compose(encoded -> sendReservedBody(200, "application/json", encoded));
    }

    public Future<Void> sendBody(int status, String contentType, Buffer content) {
        return sendReservedBody(status, contentType, reserveBody(content));
    }

    /** Throws 429 while too many responses are unread. A change cannot be refused afterwards. */
    public void requireResponseCapacity() {
        responseBudget.requireCapacity(getOwner(), 0);
    }

    private Buffer reserveBody(Buffer content) {
        boolean isAnonymous = token.equals(TokenRecord.getDefaultInstance());
        responseBudget.reserveBytes(getOwner(), content.length(), !isChange && !isAnonymous);
        return content;
    }

    private Future<Void> sendReservedBody(int status, String contentType, Buffer content) {
        int length = content.length();
        return checkRevocation()
                .compose(unused -> getResponse()
                        .setStatusCode(status)
                        .putHeader("Content-Type", contentType)
                        .end(content))
                .andThen(unused -> responseBudget.releaseBytes(getOwner(), length));
    }

    /** Fails with 401 if the token is no longer active, or with 503. Every response that discloses state waits for it. */
    public Future<?> checkRevocation() {
        // The parent checks the token of a change, in order with it.
        return isChange ? Future.succeededFuture() : revocationCheck.get();
    }

    public <T> Future<T> runOnWorker(Callable<T> task) {
        return runAtTurn(() -> context.vertx().executeBlocking(task, false));
    }

    private <T> Future<T> runAtTurn(Supplier<Future<T>> task) {
        return workerQueue.runTask(getOwner(), !isChange, getResponse()::closed, task);
    }

    public static long parseLong(String name, String text, long minimum, long maximum) {
        if (!text.matches("[0-9]{1,18}") || Long.parseLong(text) < minimum || Long.parseLong(text) > maximum) {
            throw new InvalidFieldException(name, text, "must be an integer between " + minimum + " and " + maximum);
        }
        return Long.parseLong(text);
    }

    /** Identifies this request to the parent, which audits it and executes it once per idempotency key. */
    Caller.Builder createCaller(String idempotencyKey) {
        isChange = true;
        HttpServerRequest request = context.request();
        String target = String.join(
                "\n", request.method().name(), request.uri(), findHeader("If-Match"), findHeader("If-None-Match"));
        return Caller.newBuilder()
                .setName(token.getName())
                .setAddress(request.remoteAddress().hostAddress())
                .setIdempotencyKey(computeHash(token.getName(), idempotencyKey.getBytes(UTF_8)))
                .setRequestHash(computeHash(target, body));
    }

    private static long computeHash(String prefix, byte[] content) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            digest.update((prefix + "\n").getBytes(UTF_8));
            return ByteBuffer.wrap(digest.digest(content)).getLong();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK does not support SHA-256", e);
        }
    }
}
