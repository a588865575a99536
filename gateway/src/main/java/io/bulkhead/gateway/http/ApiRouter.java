package io.bulkhead.gateway.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.bulkhead.gateway.parent.ParentUnavailableException;
import io.bulkhead.model.InvalidFieldException;
import io.bulkhead.protocol.AccessRole;
import io.bulkhead.protocol.TokenRecord;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.vertx.core.Future;
import io.vertx.core.MultiMap;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the operations of an OpenAPI document. To add one, describe it there and {@link #bindOperation} a handler.
 * Before a handler runs, the caller's role, the names of the query parameters and the size of the body are checked.
 */
public final class ApiRouter {
    /** Holds an ID token that lists about 500 groups by UUID. */
    public static final int MAX_HEADER_BYTES = 32 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(ApiRouter.class);
    private static final String EVENT_STREAM = "text/event-stream";
    private static final String RETRY_AFTER_SECONDS = "1";
    private static final String CONTENT_SECURITY_POLICY =
            "default-src 'self'; style-src 'self' 'unsafe-inline'; frame-ancestors 'none'; form-action 'none'";

    private final Router router;
    private final Map<String, Operation> unboundOperations;
    private final Authorizer authorizer;
    private final Admission admission = new Admission();
    private final ResponseBudget responseBudget = new ResponseBudget();
    private final WorkerQueue workerQueue;
    private final Histogram durations;

    public ApiRouter(Vertx vertx, JsonNode document, Authorizer authorizer, PrometheusRegistry registry) {
        this.router = Router.router(vertx);
        this.unboundOperations = Operation.parseOperations(document);
        this.authorizer = authorizer;
        this.workerQueue = new WorkerQueue(vertx);
        this.durations = Histogram.builder()
                .name("bulkhead_gateway_request_duration_seconds")
                .help("Time from the head of an API request to the end of its response")
                .labelNames("operation", "status")
                .classicOnly()
                .register(registry);
        router.route().handler(ApiRouter::addSecurityHeaders).failureHandler(ApiRouter::handleFailure);
        for (int status : new int[] {400, 404}) {
            router.errorHandler(status, context -> sendProblem(context, describeRoutingError(context, status)));
        }
        List<Operation> operations = List.copyOf(unboundOperations.values());
        router.errorHandler(405, context -> {
            context.response().putHeader("Allow", listMethods(operations, context.normalizedPath()));
            sendProblem(context, describeRoutingError(context, 405));
        });
    }

    /** {@code handler} runs on the event loop. It reports an error by throwing or by failing its future. */
    public void bindOperation(String operationId, Function<ApiRequest, Future<?>> handler) {
        Operation operation = unboundOperations.remove(operationId);
        if (operation == null) {
            throw new IllegalStateException("operation " + operationId + " is not in the document, or is bound twice");
        }
        router.routeWithRegex(operation.method(), operation.getPathPattern())
                .handler(context -> serveRequest(context, operation, handler));
    }

    /** Returns the finished router, to which routes outside the API can be added. */
    public Router buildRouter() {
        if (!unboundOperations.isEmpty()) {
            throw new IllegalStateException("operations " + unboundOperations.keySet() + " have no handler");
        }
        return router;
    }

    /** Answers a request whose head the server could not decode. */
    public static void rejectInvalidRequest(HttpServerRequest request) {
        Throwable cause = request.decoderResult().cause();
        ProblemException problem = new ProblemException(400, "the request is not valid HTTP");
        if (cause instanceof TooLongHttpLineException) {
            problem = new ProblemException(
                    414, "the request line exceeds " + HttpServerOptions.DEFAULT_MAX_INITIAL_LINE_LENGTH + " bytes");
        } else if (cause instanceof TooLongHttpHeaderException) {
            problem = new ProblemException(431, "the headers exceed " + MAX_HEADER_BYTES + " bytes");
        }
        endWithProblem(request.response().putHeader("Connection", "close"), problem)
                .onComplete(unused -> request.connection().close());
    }

    /** The console's files are the only routes without an operation. */
    private static String listMethods(List<Operation> operations, String path) {
        List<String> methods = operations.stream()
                .filter(operation -> path.matches(operation.getPathPattern()))
                .map(operation -> operation.method().name())
                .sorted()
                .toList();
        return methods.isEmpty() ? "GET" : String.join(", ", methods);
    }

    private void serveRequest(RoutingContext context, Operation operation, Function<ApiRequest, Future<?>> handler) {
        long startNs = System.nanoTime();
        context.addEndHandler(unused -> durations
                .labelValues(operation.id(), Integer.toString(context.response().getStatusCode()))
                .observe((System.nanoTime() - startNs) / 1e9));
        AccessRole role = operation.requiredRole();
        if (role == null) {
            validateParameterNames(context.queryParams(), operation);
            // A probe has no body, and must pass while the gateway is at its limits.
            Future<byte[]> body = operation.method().equals(HttpMethod.GET)
                    ? Future.succeededFuture(new byte[0])
                    : admission.admitAnonymousRequest(context, operation.maxBodyBytes());
            body.compose(bytes -> handler.apply(new ApiRequest(
                            context,
                            TokenRecord.getDefaultInstance(),
                            bytes,
                            Future::succeededFuture,
                            responseBudget,
                            workerQueue)))
                    .onFailure(context::fail);
            return;
        }
        Future<TokenRecord> authorization = authorizer.authorizeRequest(context.request(), operation.id(), role);
        context.request().pause();
        authorization
                .andThen(unused -> context.request().resume())
                .compose(token -> admission
                        .admitRequest(context, token.getName(), operation.maxBodyBytes())
                        .map(body -> new ApiRequest(
                                context,
                                // It may have expired while the body arrived.
                                authorizer.checkToken(context.request(), operation.id(), role, token),
                                body,
                                authorizer.createRevocationCheck(context.request(), operation.id(), token),
                                responseBudget,
                                workerQueue)))
                .compose(request -> runHandler(context, operation, handler, request))
                .onFailure(context::fail);
    }

    /** An error can disclose state too, so it also waits for the revocation check, unless it asks for a retry. */
    private static Future<?> runHandler(
            RoutingContext context, Operation operation, Function<ApiRequest, Future<?>> handler, ApiRequest request) {
        return Future.succeededFuture()
                .compose(unused -> {
                    validateParameterNames(context.queryParams(), operation);
                    validatePreconditions(request, operation);
                    return handler.apply(request).mapEmpty();
                })
                .recover(failure -> failure instanceof InvalidFieldException
                                || (failure instanceof ProblemException problem
                                        && !isRetryable(problem.getProblem().status())
                                        && problem.getProblem().status() != 401)
                        ? request.checkRevocation().compose(unused -> Future.failedFuture(failure))
                        : Future.failedFuture(failure));
    }

    private static boolean isRetryable(int status) {
        return status == 429 || status == 503;
    }

    private static void validateParameterNames(MultiMap parameters, Operation operation) {
        for (String name : parameters.names()) {
            String value = String.join(",", parameters.getAll(name));
            if (!operation.queryParameters().contains(name)) {
                throw new InvalidFieldException(
                        name, value, "is not one of the parameters " + operation.queryParameters());
            }
            if (parameters.getAll(name).size() > 1) {
                throw new InvalidFieldException(name, value, "must be given once");
            }
        }
    }

    /** Rejects a precondition that the handler would ignore. A cache may add If-None-Match to any read. */
    private static void validatePreconditions(ApiRequest request, Operation operation) {
        List<String> names =
                operation.method().equals(HttpMethod.GET) ? List.of("If-Match") : List.of("If-Match", "If-None-Match");
        for (String name : names) {
            String value = request.findHeader(name);
            // An operation on a flow evaluates both headers.
            boolean isEvaluated =
                    operation.headers().contains(operation.path().startsWith("/v1/flows/") ? "If-Match" : name);
            if (value != null && !isEvaluated) {
                throw new InvalidFieldException(
                        name,
                        value,
                        "applies only to the put or delete of one flow, and to a release; in a batch, use if_revision");
            }
        }
    }

    private static void addSecurityHeaders(RoutingContext context) {
        context.response()
                .putHeader("Cache-Control", "no-store")
                .putHeader("X-Content-Type-Options", "nosniff")
                .putHeader("Content-Security-Policy", CONTENT_SECURITY_POLICY);
        context.next();
    }

    private static void handleFailure(RoutingContext context) {
        if (context.response().closed() || context.response().headWritten()) {
            return;
        }
        Throwable failure = context.failure();
        if (failure instanceof ProblemException problem) {
            sendProblem(context, problem);
        } else if (failure instanceof InvalidFieldException invalidField) {
            sendProblem(context, new ProblemException(400, invalidField));
        } else if (failure instanceof ParentUnavailableException unavailable) {
            sendProblem(context, new ProblemException(503, String.valueOf(unavailable.getMessage())));
        } else if (context.statusCode() >= 400 && context.statusCode() < 500) {
            sendProblem(context, describeRoutingError(context, context.statusCode()));
        } else {
            LOG.error("A request failed", failure);
            sendProblem(context, new ProblemException(500, "internal error; the gateway's log has the cause"));
        }
    }

    private static ProblemException describeRoutingError(RoutingContext context, int status) {
        String uri = context.request().uri();
        return switch (status) {
            case 404 -> ProblemException.forField(status, "path", uri, "no such resource; see /openapi.json");
            case 405 ->
                ProblemException.forField(
                        status, "method", context.request().method().name(), "is not allowed for this path");
            default -> ProblemException.forField(status, "uri", uri, "is malformed");
        };
    }

    private static void sendProblem(RoutingContext context, ProblemException exception) {
        int status = exception.getProblem().status();
        if (isRetryable(status) && isEventSource(context.request())) {
            // A standard EventSource never reconnects after an error status.
            context.response()
                    .putHeader("Content-Type", EVENT_STREAM)
                    .end("retry: " + RETRY_AFTER_SECONDS + "000\n: " + status + " "
                            + exception.getProblem().title() + "\n\n");
            return;
        }
        HttpServerResponse response = context.response();
        response.headers().remove("ETag");
        if (isRetryable(status)) {
            response.putHeader("Retry-After", RETRY_AFTER_SECONDS);
        } else if (status == 401) {
            response.putHeader("WWW-Authenticate", "Bearer");
        }
        endWithProblem(response, exception);
    }

    private static boolean isEventSource(HttpServerRequest request) {
        return request.path().equals("/v1/events") && EVENT_STREAM.equals(request.getHeader("Accept"));
    }

    private static Future<Void> endWithProblem(HttpServerResponse response, ProblemException exception) {
        return response.setStatusCode(exception.getProblem().status())
                .putHeader("Content-Type", "application/problem+json")
                .end(Json.encodeValue(exception.getProblem()));
    }
}
