package io.causeline.agent;

import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.junit.platform.engine.discovery.ClassNameFilter;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary;

/**
 * Runs tests outside Maven, so that several builds can run at once: each {@code Class#method} that
 * is given, or else all.
 */
public final class MatrixCell {
  private static final String PACKAGE = "io.causeline.agent";

  private MatrixCell() {}

  public static void main(String[] arguments) {
    SummaryGeneratingListener listener = new SummaryGeneratingListener();
    LauncherFactory.create()
        .execute(
            LauncherDiscoveryRequestBuilder.request()
                .selectors(
                    arguments.length == 0
                        ? List.of(DiscoverySelectors.selectPackage(PACKAGE))
                        : Stream.of(arguments)
                            .map(it -> DiscoverySelectors.selectMethod(PACKAGE + "." + it))
                            .toList())
                .filters(ClassNameFilter.includeClassNamePatterns(".*IT"))
                .build(),
            listener);
    TestExecutionSummary summary = listener.getSummary();
    summary.printFailuresTo(new PrintWriter(System.out, true, StandardCharsets.UTF_8), 12);
    System.out.println(summary.getTestsSucceededCount() + " tests passed");
    System.exit(summary.getTotalFailureCount() == 0 && summary.getTestsFoundCount() > 0 ? 0 : 1);
  }
}
