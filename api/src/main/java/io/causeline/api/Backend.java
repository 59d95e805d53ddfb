package io.causeline.api;

import io.causeline.report.Gap;
import io.causeline.report.Report;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What the API needs from its monitor. Methods are called from many threads. Reads are local and
 * show only what is acknowledged; writes return once they are acknowledged. Any method but {@link
 * #status} may throw a {@link Refusal}.
 */
public interface Backend {

  /** This monitor's view. It answers at once, even with no majority. */
  Status status();

  /**
   * Returns once local reads include all that was acknowledged before the call. If that takes over
   * about a second, throws {@link Refusal#unavailable} with the reason.
   */
  void awaitCurrent();

  /**
   * The latest version of each report and gap that changed after a position, in order of position.
   * Positions are above 0, unique, and the same on every monitor.
   */
  List<Change> changes(long after, int limit);

  Optional<Report> report(String id);

  List<Gap> gaps();

  RuleFile rules();

  /**
   * Compiles and installs a rule file, and returns it with its version. A bad file changes nothing
   * and throws {@link Refusal#badInput} with {@code name:line:column: cause}.
   */
  RuleFile applyRules(String name, String text);

  void setSwitch(Switch target, boolean on);

  /** Takes the operator's word that the silent nodes of this name have stopped for good. */
  void nodeGone(String name);

  void deleteReports(List<String> ids);

  /** The position up to which a named consumer, such as a webhook, is served; at first 0. */
  long cursor(String name);

  /** Moves a cursor forward, on all monitors. */
  void advanceCursor(String name, long position);

  /**
   * This monitor's own figures, by Prometheus name without the product's prefix. A name that ends
   * in {@code _total} is a counter.
   */
  Map<String, Number> metrics();
}
