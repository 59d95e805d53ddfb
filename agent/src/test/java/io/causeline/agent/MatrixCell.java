package io.causeline.agent;

import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.junit.platform.engine.FilterResult;
import org.junit.platform.engine.discovery.ClassNameFilter;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.PostDiscoveryFilter;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary;

/**
 * Runs tests outside Maven, so that several builds can run at once: each {@code Class} or {@code
 * Class#method} that is given, or else all. The property {@code without} lists classes and methods
 * to leave out.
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
                            .map(
                                it ->
                                    DiscoverySelectors.parse(
                                            (it.contains("#") ? "method:" : "class:")
                                                + PACKAGE
                                                + "."
                                                + it)
                                        .orElseThrow())
                            .toList())
                .filters(
                    ClassNameFilter.includeClassNamePatterns(".*IT"),
                    without(System.getProperty("without", "")))
                .build(),
            listener);
    TestExecutionSummary summary = listener.getSummary();
    summary.printFailuresTo(new PrintWriter(System.out, true, StandardCharsets.UTF_8), 12);
    System.out.println(summary.getTestsSucceededCount() + " tests passed");
    System.exit(summary.getTotalFailureCount() == 0 && summary.getTestsFoundCount() > 0 ? 0 : 1);
  }

  private static PostDiscoveryFilter without(String names) {
    List<String> leftOut = List.of(names.split(" "));
    return test -> {
      if (test.getSource().orElse(null) instanceof MethodSource method) {
        String type = method.getJavaClass().getSimpleName();
        return FilterResult.includedIf(
            !leftOut.contains(type) && !leftOut.contains(type + "#" + method.getMethodName()));
      }
      return FilterResult.included(null);
    };
  }
}
