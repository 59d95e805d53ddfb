package io.causeline.rules;

import io.causeline.rules.syntax.RulesParser.CrossingContext;
import io.causeline.rules.syntax.RulesParser.UnmonitoredContext;
import java.util.List;
import java.util.TreeSet;

/**
 * The crossings at whose far end a rule's events may happen in a JVM with no agent, from {@code
 * unmonitored topic "paid", calls, journal}.
 *
 * @param topics in order. One that ends with {@code *} stands for all that begin so
 */
public record Unmonitored(List<String> topics, boolean calls, boolean journal) {
  public static final Unmonitored NONE = new Unmonitored(List.of(), false, false);

  public boolean isEmpty() {
    return topics.isEmpty() && !calls && !journal;
  }

  public boolean hasTopic(String topic) {
    return topics.stream()
        .anyMatch(
            it ->
                it.endsWith("*")
                    ? topic.startsWith(it.substring(0, it.length() - 1))
                    : topic.equals(it));
  }

  /** What it adds to a fingerprint. */
  String tokens() {
    return isEmpty() ? "" : "\nunmonitored " + topics + " " + calls + " " + journal;
  }

  Unmonitored and(Source source, List<UnmonitoredContext> declarations) {
    var allTopics = new TreeSet<>(topics);
    boolean anyCalls = calls;
    boolean anyJournal = journal;
    List<CrossingContext> all =
        declarations.stream().flatMap(it -> it.crossing().stream()).toList();
    for (CrossingContext crossing : source.atMost(Limits.FIELDS, "unmonitored crossings", all)) {
      String word = crossing.word().getText();
      String name = crossing.STRING() == null ? null : Literals.text(crossing.STRING().getText());
      if (word.equals("topic") && name != null && name.matches("[\\w.-]+\\*?|\\*")) {
        allTopics.add(name);
      } else if (word.equals("calls") && name == null) {
        anyCalls = true;
      } else if (word.equals("journal") && name == null) {
        anyJournal = true;
      } else {
        source.problem(
            crossing,
            "after 'unmonitored' come: topic \"NAME\", topic \"START*\", calls or journal");
      }
    }
    return new Unmonitored(List.copyOf(allTopics), anyCalls, anyJournal);
  }
}
