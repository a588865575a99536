package io.bulkhead.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLPeerUnverifiedException;
import okhttp3.ConnectionPool;
import okhttp3.HttpUrl;
import okhttp3.OkHttpClient;
import okhttp3.Protocol;
import okhttp3.Request;
import okhttp3.Response;
import okhttp3.tls.Certificates;
import okhttp3.tls.HandshakeCertificates;

/** Sends each request to one of several gateways, and retries it on the next after a transient failure. */
final class Gateways implements AutoCloseable {
    /** Longer than the 10 s after which a gateway gives up on the parent, so that its 503 arrives first. */
    static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(15);

    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
    private static final long RECONNECT_DELAY_MS = 100;

    private final List<HttpUrl> urls;
    private final String authorization;
    private final OkHttpClient httpClient;
    private final Duration retryTimeout;
    private final AtomicInteger currentIndex = new AtomicInteger();

    Gateways(ClientConfig config, Duration retryTimeout) throws IOException {
        HandshakeCertificates certificates = new HandshakeCertificates.Builder()
                .addTrustedCertificate(Certificates.decodeCertificatePem(Files.readString(config.caFile())))
                .build();
        this.urls = config.urls().stream().map(HttpUrl::get).toList();
        this.authorization = "Bearer " + config.token();
        this.retryTimeout = retryTimeout;
        this.httpClient = new OkHttpClient.Builder()
                .sslSocketFactory(certificates.sslSocketFactory(), certificates.trustManager())
                .protocols(List.of(Protocol.HTTP_1_1))
                .connectionPool(new ConnectionPool(64, 1, TimeUnit.MINUTES))
                .connectTimeout(CONNECT_TIMEOUT)
                .followRedirects(false)
                .build();
    }

    int getGatewayCount() {
        return urls.size();
    }

    int getCurrentIndex() {
        return currentIndex.get();
    }

    HttpUrl getCurrentUrl() {
        return urls.get(getCurrentIndex());
    }

    /** Moves on from the gateway at {@code index}, unless a concurrent request already has. */
    void reportFailure(int index) {
        currentIndex.compareAndSet(index, (index + 1) % urls.size());
    }

    OkHttpClient createHttpClient(Duration readTimeout) {
        return httpClient.newBuilder().readTimeout(readTimeout).build();
    }

    Request.Builder createRequest(int index, String path, Map<String, String> parameters) {
        HttpUrl.Builder url = urls.get(index).newBuilder().addEncodedPathSegments(path.substring(1));
        parameters.forEach(url::addQueryParameter);
        return new Request.Builder().url(url.build()).header("Authorization", authorization);
    }

    /**
     * Returns the body of the first successful response.
     *
     * @param customizer sets the method, body and headers of each attempt
     * @throws ApiException at once for a permanent error, or for a transient one after the retry timeout
     */
    byte[] sendRequest(
            String path,
            Map<String, String> parameters,
            Duration readTimeout,
            UnaryOperator<Request.Builder> customizer)
            throws IOException {
        // The changes that were sent and not answered with 429. OkHttp also repeats a request by itself.
        AtomicInteger unresolvedCount = new AtomicInteger();
        OkHttpClient client = createHttpClient(readTimeout)
                .newBuilder()
                .addNetworkInterceptor(chain -> {
                    int count = chain.request().method().equals("GET") ? 0 : 1;
                    unresolvedCount.addAndGet(count);
                    Response response = chain.proceed(chain.request());
                    unresolvedCount.addAndGet(response.code() == 429 ? -count : 0);
                    return response;
                })
                .build();
        long startNs = System.nanoTime();
        IOException transientFailure = null;
        for (int attemptCount = 1; ; attemptCount++) {
            int index = getCurrentIndex();
            Request request =
                    customizer.apply(createRequest(index, path, parameters)).build();
            long delayMs = RECONNECT_DELAY_MS;
            IOException failure;
            try (Response response = client.newCall(request).execute()) {
                if (response.isSuccessful()) {
                    return response.body().bytes();
                }
                delayMs = getRetryDelayMs(response);
                failure = readProblem(response);
            } catch (IOException e) {
                failure = new IOException("cannot reach the gateway at " + urls.get(index) + ": " + e.getMessage(), e);
            }
            if (isTransient(failure)) {
                transientFailure = failure;
            } else if (!isCertificateFailure(failure)) {
                throw failure;
            }
            reportFailure(index);
            if (attemptCount % urls.size() == 0) {
                if (transientFailure == null) {
                    throw failure;
                }
                if (Duration.ofNanos(System.nanoTime() - startNs).compareTo(retryTimeout) >= 0) {
                    throw unresolvedCount.get() > 0 ? maskOverload(transientFailure) : transientFailure;
                }
                transientFailure = null;
                sleepBeforeRetry(delayMs);
            }
        }
    }

    /** A 429 would say that the request has changed nothing. */
    private static IOException maskOverload(IOException failure) {
        return failure instanceof ApiException error && error.getProblem().status() == 429
                ? new IOException(
                        "an earlier attempt may have taken effect; the last one failed: " + error.getMessage(), error)
                : failure;
    }

    static boolean isTransient(IOException failure) {
        return failure instanceof ApiException error ? isTransient(error.getProblem()) : !isCertificateFailure(failure);
    }

    /** Such a failure is permanent for one gateway, and says nothing about the others. */
    static boolean isCertificateFailure(IOException failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof CertificateException || cause instanceof SSLPeerUnverifiedException) {
                return true;
            }
        }
        return false;
    }

    static boolean isTransient(Problem problem) {
        return problem.status() == 429 || (problem.status() >= 502 && problem.status() <= 504);
    }

    static ApiException readProblem(Response response) throws IOException {
        if (String.valueOf(response.body().contentType()).startsWith("application/problem+json")) {
            return new ApiException(ApiJson.MAPPER.readValue(response.body().bytes(), Problem.class));
        }
        return new ApiException(new Problem(response.code(), response.message(), response.message(), null, null));
    }

    static void sleepBeforeRetry(long delayMs) throws InterruptedIOException {
        try {
            Thread.sleep(delayMs);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted before a retry");
        }
    }

    private static long getRetryDelayMs(Response response) {
        String seconds = Objects.requireNonNullElse(response.header("Retry-After"), "");
        return seconds.matches("[0-9]{1,3}") ? Long.parseLong(seconds) * 1000 : RECONNECT_DELAY_MS;
    }

    @Override
    public void close() {
        httpClient.dispatcher().cancelAll();
        httpClient.connectionPool().evictAll();
    }
}
