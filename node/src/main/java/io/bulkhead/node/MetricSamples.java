package io.bulkhead.node;

import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import java.util.function.ObjDoubleConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Turns samples named {@code name} or {@code name{label="value"}} into the Prometheus library's model. */
final class MetricSamples implements ObjDoubleConsumer<String> {
    private static final String COUNTER_SUFFIX = "_total";
    private static final Pattern LABEL = Pattern.compile("(\\w+)=\"([^\"]*)\"");
    private static final Properties HELP_TEXTS = readHelpTexts();

    private final Map<String, CounterSnapshot.Builder> counters = new HashMap<>();
    private final Map<String, GaugeSnapshot.Builder> gauges = new HashMap<>();

    private static Properties readHelpTexts() {
        try (InputStream input = MetricSamples.class.getResourceAsStream("metric-help.properties")) {
            Properties texts = new Properties();
            texts.load(input);
            return texts;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void accept(String series, double value) {
        int labelsStart = series.indexOf('{');
        String name = labelsStart < 0 ? series : series.substring(0, labelsStart);
        Labels.Builder labels = Labels.builder();
        for (Matcher label = LABEL.matcher(series); label.find(); ) {
            labels.label(label.group(1), label.group(2));
        }
        if (name.endsWith(COUNTER_SUFFIX)) {
            String baseName = name.substring(0, name.length() - COUNTER_SUFFIX.length());
            counters.computeIfAbsent(
                            name,
                            unused -> CounterSnapshot.builder().name(baseName).help(HELP_TEXTS.getProperty(name)))
                    .dataPoint(CounterDataPointSnapshot.builder()
                            .labels(labels.build())
                            .value(value)
                            .build());
        } else {
            gauges.computeIfAbsent(
                            name, unused -> GaugeSnapshot.builder().name(name).help(HELP_TEXTS.getProperty(name)))
                    .dataPoint(GaugeDataPointSnapshot.builder()
                            .labels(labels.build())
                            .value(value)
                            .build());
        }
    }

    MetricSnapshots toSnapshots() {
        MetricSnapshots.Builder snapshots = MetricSnapshots.builder();
        counters.values().forEach(counter -> snapshots.metricSnapshot(counter.build()));
        gauges.values().forEach(gauge -> snapshots.metricSnapshot(gauge.build()));
        return snapshots.build();
    }
}
