package io.bulkhead.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OidcConfigTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"aud": "bulkhead"}                               | true
            {"aud": ["bulkhead"]}                             | true
            {"aud": ["other", "bulkhead"], "azp": "bulkhead"} | true
            {"aud": ["other", "bulkhead"], "azp": "other"}    | false
            {"aud": "bulkhead", "azp": "other"}               | false
            {"aud": ["other", "bulkhead"]}                    | false""")
    void acceptsOnlyTokensThatWereIssuedToItsClient(String claims, boolean isAccepted) throws IOException {
        OidcConfig config = new OidcConfig("https://127.0.0.1", "bulkhead", "", List.of(), "", "groups", Map.of(), "");

        assertThat(config.isAuthorizedParty(Json.MAPPER.readTree(claims))).isEqualTo(isAccepted);
    }
}
