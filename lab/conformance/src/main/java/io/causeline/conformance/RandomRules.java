package io.causeline.conformance;

import io.causeline.rules.Rule;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.rules.RuleSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Writes rules about a {@link RandomRun}, drawing on the whole language. */
final class RandomRules {
  private static final int WINDOW_TICKS_MAX = 500;
  private static final String NAMED = "actor Named = path \"/user/1*\"\n";
  private static final String HISTORY = "  history from any sends Open(k: x)";

  private final Dice dice;
  private final Set<Twist> twists;
  private final long tickMillis;
  private final List<String> whenVariables = new ArrayList<>();
  private boolean history;
  private boolean closed;

  /** The variables that a pattern binds, or repeats, for its key, its value and its actor's id. */
  private record Variables(String key, String value, String id) {}

  RandomRules(Dice dice, Set<Twist> twists, long tickMicros) {
    this.dice = dice;
    this.twists = twists;
    tickMillis = tickMicros / 1_000;
  }

  /** The text of each rule. One that the compiler refuses is drawn again. */
  static List<String> draw(long seed, Set<Twist> twists, long tickMicros) {
    var dice = new Dice(seed, "rules");
    List<String> rules = new ArrayList<>();
    for (int wanted = dice.pick(1, 2, 3); rules.size() < wanted; ) {
      String rule = new RandomRules(dice, twists, tickMicros).rule("r" + rules.size());
      // The compiler refuses some, such as one with a variable that an alternative leaves unbound.
      if (compiles(List.of(rule), twists)) {
        rules.add(rule);
      }
    }
    return rules;
  }

  /** Where a hash is added in mid-run, it must also leave the rules as they were. */
  static boolean compiles(List<String> rules, Set<Twist> twists) {
    try {
      List<String> meanings = fingerprints(compile(rules, twists));
      return !twists.contains(Twist.HASH_ADDED)
          || meanings.equals(
              fingerprints(
                  compile(rules, twists.contains(Twist.SCOPES) ? Set.of(Twist.SCOPES) : Set.of())));
    } catch (RuleException refused) {
      return false;
    }
  }

  private static List<String> fingerprints(RuleSet rules) {
    return rules.rules().stream().map(Rule::fingerprint).toList();
  }

  static RuleSet compile(List<String> rules, Set<Twist> twists) throws RuleException {
    return RuleCompiler.compile("random", file(rules, twists));
  }

  static String file(List<String> rules, Set<Twist> twists) {
    String text = String.join("", rules);
    return "show n\n"
        + (twists.contains(Twist.SCOPES) ? NodeServices.DECLARATION : "")
        + Disguise.declarations(twists)
        + (text.contains("Named") ? NAMED : "")
        + text;
  }

  private String rule(String name) {
    var text = new StringBuilder("rule " + name + " {\n");
    if (twists.contains(Twist.LONG_MAILBOXES)) {
      return text + aboutSteps() + "}\n";
    } else if (twists.contains(Twist.EARLY_STAMPS) && dice.percent(70)) {
      return text + aboutAnOrder() + "}\n";
    } else if (twists.contains(Twist.ENTITY_RULES)
        || (twists.contains(Twist.NEIGHBOUR_DEATH) && dice.percent(45))) {
      return text + aboutOneEntity() + "}\n";
    }
    history = dice.percent(30);
    closed = history && dice.percent(75);
    if (history) {
      text.append(HISTORY).append(closed ? " until any sends Close(k: x)\n" : "\n");
    }
    List<String> sequence = new ArrayList<>();
    int length = twists.contains(Twist.HOT_KEY) ? 1 : dice.pick(1, 1, 1, 1, 1, 2, 2, 3);
    boolean isTimed = twists.contains(Twist.TIMED_SEQUENCES);
    for (int left = isTimed ? Math.max(2, length) : length; left > 0; left--) {
      var variables =
          new Variables(
              history || dice.percent(75) ? "x" : "",
              dice.percent(35) ? dice.pick("y", "y", "z") : "",
              dice.percent(20) ? "a" : "");
      String window = isTimed && !sequence.isEmpty() && dice.percent(85) ? " within " + time() : "";
      sequence.add(selector(variables, "", whenVariables) + window);
    }
    if (twists.contains(Twist.NOTES) && dice.percent(25)) {
      return text + "  never " + String.join(" then ", sequence) + "\n}\n";
    }
    text.append("  when ").append(String.join(" then ", sequence)).append('\n');
    for (int left = dice.pick(1, 1, 2); left > 0; left--) {
      text.append("  ").append(clause()).append('\n');
    }
    return text.append("}\n").toString();
  }

  private String aboutSteps() {
    return "  when %s %s %s(k: x)\n  must %sbe followed by E(x) %s %s(k: x) within %d steps or %s\n"
        .formatted(
            dice.pick("any", "E(x)", "Hub", "W"),
            dice.pick("sends", "sends", "receives"),
            dice.pick("A", "B"),
            dice.percent(25) ? "not " : "",
            dice.pick("sends", "receives"),
            dice.pick("A", "B"),
            dice.pick(1, 1, 2, 3, 5),
            time());
  }

  /** A rule that a denied order breaks. */
  private String aboutAnOrder() {
    return "  when any %s Base\n  must not be concurrent with any %s %s within %s\n"
        .formatted(
            dice.pick("sends", "receives"),
            dice.pick("sends", "receives"),
            dice.pick("A", "B"),
            time());
  }

  /** A rule about one entity's own events, which a twin on a lost node could change. */
  private String aboutOneEntity() {
    return "  when E(x) receives %s\n  must %s%s E(x) %s %s within %s\n"
        .formatted(
            dice.pick("A", "Base", "A(k: x)"),
            dice.percent(twists.contains(Twist.ENTITY_RULES) ? 50 : 25) ? "not " : "",
            dice.pick("be followed by", "be preceded by", "cause"),
            dice.pick("sends", "receives"),
            dice.pick("B", "B(k: x)"),
            time());
  }

  private String clause() {
    List<String> known = new ArrayList<>(whenVariables);
    Variables variables = clauseVariables("w");
    String relation =
        dice.pick(
            "be preceded by",
            "be caused by",
            "be followed by",
            "cause",
            "be followed by",
            "be preceded by",
            "be concurrent with");
    // Under one key, concurrent pairs would run to tens of thousands.
    if ((twists.contains(Twist.NEIGHBOUR_DEATH) && dice.percent(60))
        || (twists.contains(Twist.HOT_KEY) && relation.contains("concurrent"))) {
      relation = "be caused by";
    }
    if (relation.contains("concurrent")) {
      String window = closed && dice.percent(50) ? "" : " within " + time();
      return "must not " + relation + " " + selector(variables, "", known) + window;
    }
    boolean forward = relation.equals("cause") || relation.contains("followed");
    boolean steps = forward && dice.percent(45);
    String count = dice.percent(25) ? dice.pick(2, 2, 3) + " of " : "";
    if (!count.isEmpty() && dice.percent(50)) {
      count = count.replace("of", "distinct w of");
      variables = new Variables(variables.key, "w", variables.id);
    }
    String actor = "";
    if (steps) {
      actor = dice.pick("E(x)", "E(x)", "Hub(0)", "E(a)", "E(1)", "W(0)", "E(y)", "Named(1)");
    }
    var text = new StringBuilder(dice.percent(40) ? "must not " : "must ");
    text.append(relation).append(' ').append(count).append(selector(variables, actor, known));
    if (dice.percent(20)) {
      text.append(" unless ").append(selector(clauseVariables("u"), "", known)).append(" between");
    }
    if (dice.percent(twists.contains(Twist.EXPIRED_IDS) ? 70 : 25)) {
      text.append(" through ").append(dice.pick("E", "E(x)", "Hub", "W, E(x)", "Named, Hub(0)"));
    }
    if (steps) {
      text.append(" within ").append(dice.pick(0, 1, 1, 2, 3, 5)).append(" steps");
      text.append(dice.percent(50) ? " or " + time() : "");
    } else if (dice.percent(forward && !closed ? 100 : 50)) {
      text.append(" within ").append(time());
    }
    return text.toString();
  }

  private Variables clauseVariables(String own) {
    return new Variables(
        history || dice.percent(80) ? "x" : "",
        dice.percent(35) ? dice.pick("y", "w", own) : "",
        dice.percent(15) ? dice.pick("a", "b", "x") : "");
  }

  String time() {
    if (twists.contains(Twist.OLD_EVENTS) && dice.percent(70)) {
      return dice.pick("5m", "1h", "24h", "24h");
    }
    return tickMillis * dice.pick(1, 2, 5, 10, 20, 50, 100, WINDOW_TICKS_MAX) + "ms";
  }

  /** One that binds only the key. */
  String keyedPattern() {
    return pattern(new Variables("x", "", ""), "", List.of("x"));
  }

  /** Adds the variables that it binds to {@code known}. */
  private String selector(Variables variables, String fixedActor, List<String> known) {
    for (String variable : List.of(variables.key, variables.value)) {
      if (!variable.isEmpty() && !known.contains(variable)) {
        known.add(variable);
      }
    }
    String first = pattern(variables, fixedActor, known);
    return dice.percent(20) ? first + " or " + pattern(variables, fixedActor, known) : first;
  }

  private String pattern(Variables variables, String fixedActor, List<String> known) {
    boolean keyMayBeId = !history || twists.contains(Twist.UNTRUE_HISTORY);
    if (variables.value.isEmpty() && keyMayBeId && dice.percent(15)) {
      String id = variables.key.isEmpty() ? variables.id : variables.key;
      return actor(id, fixedActor) + dice.pick(" starts", " stops", " fails");
    }
    boolean collections = twists.contains(Twist.COLLECTIONS);
    List<String> fields = new ArrayList<>();
    if (!variables.key.isEmpty()) {
      // A history speaks of the messages' own keys.
      boolean isElement = collections && !history && dice.percent(50);
      fields.add((isElement ? "v[]: " : "k: ") + variables.key);
    }
    if (!variables.value.isEmpty() || dice.percent(10)) {
      fields.add(
          (collections ? "v[]: " : "v: ")
              + (variables.value.isEmpty() ? dice.pick("1", "\"2\"") : variables.value));
    }
    String message =
        dice.pick("A", "A", "B", "B", "C", "app.Base", "Base")
            + (fields.isEmpty() ? "" : "(" + String.join(", ", fields) + ")");
    boolean deadLetter = variables.id.isEmpty() && fixedActor.isEmpty() && dice.percent(4);
    String subject =
        deadLetter
            ? "dead letter "
            : actor(variables.id, fixedActor) + dice.pick(" sends ", " receives ");
    String event = subject + message;
    if (twists.contains(Twist.NOTES) && dice.percent(35)) {
      event =
          actor(variables.id, fixedActor)
              + dice.pick(" persists %s", " leaves %s unhandled").formatted(message);
    }
    return event + (known.isEmpty() || dice.percent(80) ? "" : condition(known));
  }

  private String actor(String id, String fixedActor) {
    if (!fixedActor.isEmpty()) {
      return fixedActor;
    }
    String kind = dice.pick("any", "any", "any", "any", "E", "E", "Hub", "W", "Named");
    return id.isEmpty() ? kind : kind + "(" + id + ")";
  }

  private String condition(List<String> known) {
    String one = dice.pick(known);
    String other = dice.pick(known);
    if (twists.contains(Twist.FAILING_CONDITIONS)) {
      return " where 2 / " + one + " >= " + other;
    }
    return " where "
        + dice.pick(
            one + " != " + other,
            one + " > 0",
            "(" + one + " + " + other + ") % 2 == 0",
            "(not (" + one + " < 1 and " + other + " < 2) or " + one + " == 0)");
  }
}
