package io.causeline.rules;

import io.causeline.rules.syntax.RulesParser.ServicesContext;
import io.causeline.wire.Deploy;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;

/**
 * The services whose events a file's patterns match.
 *
 * @param names in order; empty if the file names none, and so applies to all
 */
public record Services(List<String> names) {
  public static final Services ALL = new Services(List.of());

  static Services of(Source source, List<ServicesContext> declarations) {
    Set<String> names = new TreeSet<>();
    for (ServicesContext declaration : declarations) {
      for (TerminalNode quoted : declaration.STRING()) {
        String name = Literals.text(quoted.getText());
        if (!name.equals(new Deploy(name, null).service())) {
          source.problem(
              quoted.getSymbol(),
              "a service's name has 1 to %d characters, and no space at either end"
                  .formatted(Deploy.LENGTH_MAX));
        } else if (names.add(name) && names.size() == Limits.RULES + 1) {
          source.problem(quoted.getSymbol(), "more than " + Limits.RULES + " services");
        }
      }
    }
    return new Services(List.copyOf(names));
  }

  public boolean isAll() {
    return names.isEmpty();
  }

  /** A node of unknown service, given as null or the empty text, is in every scope. */
  public boolean include(@Nullable String service) {
    return names.isEmpty() || service == null || service.isEmpty() || names.contains(service);
  }

  /** For fingerprints, to which a file that names no service adds nothing. */
  String tokens() {
    return names.stream()
        .map(name -> "\nof " + name.length() + " " + name)
        .reduce("", String::concat);
  }
}
