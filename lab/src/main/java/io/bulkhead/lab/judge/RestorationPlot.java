package io.bulkhead.lab.judge;

import java.util.Formatter;
import java.util.List;
import java.util.Locale;

/** An SVG chart of how many flows had been restored at each time after a cut. */
final class RestorationPlot {
    private static final int LEFT = 80;
    private static final int BOTTOM = 340;
    private static final int WIDTH = 640;
    private static final int HEIGHT = 260;
    private static final int MAX_TICK_COUNT = 8;
    private static final int LEGEND_ENTRY_WIDTH = 230;

    private record Series(String label, String color, Durations durations) {}

    /** An axis from 0 to {@code limit}, whose {@code step} is 1, 2 or 5 times a power of ten. */
    private record Axis(long step, long limit) {
        static Axis createCovering(double maximum) {
            for (long power = 1; ; power *= 10) {
                for (long step : new long[] {power, 2 * power, 5 * power}) {
                    if (step * MAX_TICK_COUNT >= maximum) {
                        return new Axis(step, step * Math.max(1, (long) Math.ceil(maximum / (double) step)));
                    }
                }
            }
        }
    }

    private final Formatter svg = new Formatter(Locale.ROOT);
    private final Axis timeMs;
    private final Axis flowCount;

    private RestorationPlot(Durations reroute) {
        double p99Ms = reroute.getPercentileMs(99);
        timeMs = Axis.createCovering(Double.isFinite(p99Ms) ? 1.25 * p99Ms : Tolerances.GRACE_US / 1000.0);
        flowCount = Axis.createCovering(reroute.getCount());
    }

    static String formatSvg(Measures.Cut cut) {
        RestorationPlot plot = new RestorationPlot(cut.reroute());
        plot.svg.format("""
                <svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 760 400" font-family="sans-serif" font-size="13">
                <rect width="760" height="400" fill="white"/>
                <text x="%d" y="28" font-size="15">Reroute: %s</text>
                <text x="400" y="385" text-anchor="middle">Milliseconds after the cut</text>
                <text transform="translate(18 210) rotate(-90)" text-anchor="middle">Flows</text>
                """, LEFT, cut.reroute().format());
        plot.drawGrid();
        List<Series> allSeries = List.of(
                new Series("Compliant again, or refused", "#0072b2", cut.reroute()),
                new Series("Forwarding again after an outage", "#d55e00", cut.outage()),
                new Series("The same, with a live standby", "#009e73", cut.outageWithStandby()));
        for (int index = 0; index < allSeries.size(); index++) {
            plot.drawSeries(allSeries.get(index), LEFT + index * LEGEND_ENTRY_WIDTH);
        }
        return plot.svg.format("</svg>%n").toString();
    }

    private void drawGrid() {
        for (long value = 0; value <= timeMs.limit(); value += timeMs.step()) {
            long x = LEFT + WIDTH * value / timeMs.limit();
            svg.format("<path d=\"M%d %dv%d\" stroke=\"#ddd\"/>", x, BOTTOM, -HEIGHT);
            svg.format("<text x=\"%d\" y=\"%d\" text-anchor=\"middle\">%,d</text>%n", x, BOTTOM + 20, value);
        }
        for (long value = 0; value <= flowCount.limit(); value += flowCount.step()) {
            long y = computeY(value);
            svg.format("<path d=\"M%d %dh%d\" stroke=\"#ddd\"/>", LEFT, y, WIDTH);
            svg.format("<text x=\"%d\" y=\"%d\" text-anchor=\"end\">%,d</text>%n", LEFT - 8, y + 4, value);
        }
    }

    private void drawSeries(Series series, int legendX) {
        svg.format("<text x=\"%d\" y=\"60\" fill=\"%s\">%s</text>%n", legendX, series.color(), series.label());
        svg.format("<polyline fill=\"none\" stroke=\"%s\" stroke-width=\"2\" points=\"", series.color());
        for (int x = 0; x <= WIDTH; x += 2) {
            long timeUs = 1000 * timeMs.limit() * x / WIDTH;
            svg.format("%d,%d ", LEFT + x, computeY(series.durations().countAtMost(timeUs)));
        }
        svg.format("\"/>%n");
    }

    private long computeY(long count) {
        return BOTTOM - HEIGHT * count / flowCount.limit();
    }
}
