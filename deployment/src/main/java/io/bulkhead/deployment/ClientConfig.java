package io.bulkhead.deployment;

import java.util.List;

/**
 * The content of {@code client.json}: all that a client of the northbound API needs.
 *
 * @param url the first of {@code urls}
 * @param urls one for each gateway
 * @param caFile relative to {@code client.json}, so that the deployment can be copied to another path
 */
record ClientConfig(String url, List<String> urls, String token, String caFile) {}
