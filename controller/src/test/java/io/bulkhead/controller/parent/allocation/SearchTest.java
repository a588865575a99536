package io.bulkhead.controller.parent.allocation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.allocation.CutLedger;
import io.bulkhead.allocation.Negotiation;
import io.bulkhead.allocation.RelatedPaths;
import io.bulkhead.allocation.Step;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.Reserve;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class SearchTest {
    private static final class TestDemand extends Demand {
        TestDemand() {
            super(1, 0, 100, 0, 0, 1);
        }

        @Override
        protected void configureReserve(Reserve.Builder reserve) {}
    }

    @Test
    @SuppressWarnings("NullAway") // No valid input is known that makes a search throw.
    void exceptionEndsTheSearchWithARefusal() {
        Negotiation.Options options =
                new Negotiation.Options(List.of(), null, false, new BitSet(), new BitSet(), false);
        Search<TestDemand> search = new Search<>(
                new TestDemand(), new Negotiation(FlowSpec.getDefaultInstance(), options, RelatedPaths.NONE));

        search.advanceNegotiation(null, new long[0], new CutLedger(0).createSnapshot());

        assertThat(search.getStep())
                .isInstanceOfSatisfying(
                        Step.Refused.class,
                        refused -> assertThat(refused.refusal().getReason()).isEqualTo(RefusalReason.SEARCH_LIMIT));
    }
}
