package io.arimadb.cli.client;

import com.google.common.base.Strings;
import java.io.Console;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import me.tongfei.progressbar.DelegatingProgressBarConsumer;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;

/** Draws progress on standard error. */
public final class ProgressBars {
    private static final int WIDTH = 79;

    private ProgressBars() {}

    /** Returns a builder of a bar that is redrawn on a terminal, and printed every few seconds elsewhere. */
    public static ProgressBarBuilder createBuilder(String taskName, long maximum) {
        boolean terminal = Optional.ofNullable(System.console())
                .filter(Console::isTerminal)
                .isPresent();
        return new ProgressBarBuilder()
                .setTaskName(taskName)
                .setInitialMax(maximum)
                .setStyle(ProgressBarStyle.ASCII)
                .hideEta()
                .continuousUpdate()
                .setUpdateIntervalMillis(terminal ? 100 : 5000)
                .setConsumer(terminal ? new LineRewriter() : createLinePrinter());
    }

    private static DelegatingProgressBarConsumer createLinePrinter() {
        AtomicReference<String> lastLine = new AtomicReference<>("");
        return new DelegatingProgressBarConsumer(
                line -> {
                    // The library renders the final state twice.
                    if (!line.equals(lastLine.getAndSet(line))) {
                        System.err.println(line);
                    }
                },
                WIDTH);
    }

    private static final class LineRewriter extends DelegatingProgressBarConsumer {
        LineRewriter() {
            super(line -> System.err.print("\r" + Strings.padEnd(line, WIDTH, ' ')), WIDTH);
        }

        @Override
        public void close() {
            System.err.println();
        }
    }
}
