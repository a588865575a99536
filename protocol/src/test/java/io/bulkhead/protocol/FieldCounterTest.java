package io.bulkhead.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.ListValue;
import com.google.protobuf.Value;
import java.io.IOException;
import java.util.Collections;
import org.junit.jupiter.api.Test;

final class FieldCounterTest {
    @Test
    void countsNestedFieldsAndRefusesOneTooMany() throws IOException {
        ListValue.Builder inner =
                ListValue.newBuilder().addAllValues(Collections.nCopies(98, Value.getDefaultInstance()));
        ByteString bytes = ListValue.newBuilder()
                .addValues(Value.newBuilder().setListValue(inner))
                .build()
                .toByteString();

        assertThat(FieldCounter.countFields(bytes, ListValue.getDescriptor(), 100))
                .isEqualTo(100);
        assertThatThrownBy(() -> FieldCounter.countFields(bytes, ListValue.getDescriptor(), 99))
                .hasMessageContaining("more than 99 fields");
    }
}
