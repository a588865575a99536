package io.bulkhead.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.bulkhead.controller.parent.api.ReleaseCondition;
import io.bulkhead.protocol.DomainRevisions;
import io.bulkhead.protocol.DomainStatus;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.GetOverview;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.MemberStatus;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.Overview;
import io.bulkhead.protocol.SetQuarantine;
import io.bulkhead.protocol.TrustState;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A release with {@code If-Match} clears no evidence that its operator has not seen. */
class ConditionalReleaseTest {
    @ParameterizedTest
    @ValueSource(strings = {"", "a=west b=east"})
    void releaseNeedsThePresentRevision(String regions) {
        ChainFixture fixture = createFixture(regions);
        setQuarantine(fixture, SetQuarantine.newBuilder().setQuarantined(true).setReason("first"));
        long staleRevision = DomainRevisions.computeRevision(fetchStatus(fixture));
        setQuarantine(fixture, SetQuarantine.newBuilder().setQuarantined(true).setReason("second"));

        assertThat(setQuarantine(fixture, SetQuarantine.newBuilder().setExpectedRevision(staleRevision)))
                .isEqualTo(Outcome.Code.REVISION_MISMATCH);
        DomainStatus status = fetchStatus(fixture);
        assertThat(status.getState()).isEqualTo(TrustState.QUARANTINED);

        assertThat(setQuarantine(
                        fixture,
                        SetQuarantine.newBuilder().setExpectedRevision(DomainRevisions.computeRevision(status))))
                .isEqualTo(Outcome.Code.ACCEPTED);
        assertThat(fetchStatus(fixture).getState()).isEqualTo(TrustState.HEALTHY);
    }

    /** The top group shows a quarantine before the region has reported it, which must cause no false conflict. */
    @Test
    void reportOfTheRegionKeepsTheRevisionOfAQuarantine() {
        ChainFixture fixture = createFixture("a=west b=east");
        List<LeaderMessage> replies = new ArrayList<>();
        fixture.cluster
                .getOperator()
                .sendRequest(
                        GatewayMessage.newBuilder()
                                .setSetQuarantine(SetQuarantine.newBuilder()
                                        .setDomain("a")
                                        .setQuarantined(true)
                                        .setReason("test")),
                        replies::add);
        while (replies.isEmpty()) {
            fixture.runForMs(1);
        }

        DomainStatus unreported = fetchStatus(fixture);

        assertThat(unreported.getState()).isEqualTo(TrustState.QUARANTINED);
        assertThat(DomainRevisions.computeRevision(fetchStatus(fixture)))
                .isEqualTo(DomainRevisions.computeRevision(unreported));
    }

    /** The top group shows a region's last report, so only the region can notice what came later. */
    @Test
    void regionIgnoresAReleaseThatPrecedesItsEvidence() {
        SetQuarantine release = SetQuarantine.newBuilder()
                .setExpectedRevision(1)
                .addSeenEvidenceKinds("operator")
                .build();
        DomainStatus.Builder status = DomainStatus.newBuilder();
        status.addEvidenceBuilder().setKind("operator");
        assertThat(ReleaseCondition.hasUnseenEvidence(release, status.build())).isFalse();

        status.addEvidenceBuilder().setKind("false_costs");

        assertThat(ReleaseCondition.hasUnseenEvidence(release, status.build())).isTrue();
        assertThat(ReleaseCondition.hasUnseenEvidence(SetQuarantine.getDefaultInstance(), status.build()))
                .isFalse();
    }

    private static ChainFixture createFixture(String regions) {
        return new ChainFixture(
                Conditions.FAST,
                Splitter.on(' ').omitEmptyStrings().withKeyValueSeparator('=').split(regions),
                "200 a b");
    }

    private static Outcome.Code setQuarantine(ChainFixture fixture, SetQuarantine.Builder request) {
        return sendRequest(fixture, GatewayMessage.newBuilder().setSetQuarantine(request.setDomain("a")))
                .getOutcome()
                .getCode();
    }

    private static DomainStatus fetchStatus(ChainFixture fixture) {
        Overview overview = sendRequest(
                        fixture, GatewayMessage.newBuilder().setGetOverview(GetOverview.getDefaultInstance()))
                .getOverview();
        return overview.getMembersList().stream()
                .filter(member -> member.getId().equals("a"))
                .map(MemberStatus::getStatus)
                .findAny()
                .orElse(overview.getDomains(0));
    }

    private static LeaderMessage sendRequest(ChainFixture fixture, GatewayMessage.Builder request) {
        List<LeaderMessage> replies = new ArrayList<>();
        fixture.cluster.getOperator().sendRequest(request, replies::add);
        fixture.runForMs(3_000);
        return replies.get(0);
    }
}
