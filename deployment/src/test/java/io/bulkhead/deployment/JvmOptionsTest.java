package io.bulkhead.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JvmOptionsTest {
    private static final long GIB = 1L << 30;

    @Test
    void givesEveryProcessOfASmallMachineOnlyTheSerialCollector() {
        for (JvmOptions kind : JvmOptions.values()) {
            assertThat(kind.getOptionsForSharedMachine(28, 2, 8 * GIB))
                    .filteredOn(option -> option.startsWith("-XX:+Use") && option.endsWith("GC"))
                    .containsExactly("-XX:+UseSerialGC");
        }
    }

    @Test
    void shrinksTheYoungGenerationOnlyWhereMemoryIsShort() {
        assertThat(JvmOptions.DOMAIN.getOptionsForSharedMachine(27, 8, 8 * GIB))
                .filteredOn(option -> option.startsWith("-Xmn"))
                .containsExactly("-Xmn32m");
        assertThat(JvmOptions.DOMAIN.getOptionsForSharedMachine(123, 32, 64 * GIB))
                .isEqualTo(JvmOptions.DOMAIN.getOptions());
    }

    @Test
    void startsTheParentOfASmallMachineWithAHeapThatNeedNotGrow() {
        assertThat(JvmOptions.PARENT.getOptionsForSharedMachine(46, 4, 32 * GIB))
                .contains("-Xms1g");
        assertThat(JvmOptions.PARENT.getOptionsForSharedMachine(46, 4, 8 * GIB)).contains("-Xms96m");
    }
}
