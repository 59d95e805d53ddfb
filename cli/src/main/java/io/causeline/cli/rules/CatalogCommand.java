package io.causeline.cli.rules;

import io.causeline.cli.cluster.ClusterOptions;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.cli.terminal.Text;
import io.causeline.rules.Explanation;
import io.causeline.wire.EventKind;
import io.causeline.wire.Sighting;
import io.causeline.wire.TypeNames;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "catalog",
    description =
        "List the actor kinds, messages and fields that agents have seen. It needs no rule.")
public final class CatalogCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;

  @Parameters(
      paramLabel = "WORD",
      arity = "0..1",
      description = "Only the lines that have this text, in any case.")
  String word = "";

  @Option(names = "--json", description = "Print one JSON object a line, with full class names.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    List<Sighting> all = cluster.client().catalog();
    if (json) {
      all.stream().filter(seen -> has(line(seen, seen.type()), word)).forEach(Out::json);
    } else {
      Out.lines(text(all, word));
    }
    return Exit.OK;
  }

  /** Each line is a pattern, with a field's type where its term would be. */
  public static String text(List<Sighting> all, String word) {
    Map<String, Set<String>> classesByName = new HashMap<>();
    Set<String> busy = new HashSet<>();
    for (Sighting seen : all) {
      classesByName
          .computeIfAbsent(TypeNames.simpleName(seen.type()), none -> new HashSet<>())
          .add(seen.type());
      if (seen.event() != EventKind.START) {
        busy.add(seen.kind());
      }
    }
    Map<String, Set<String>> linesByKind = new TreeMap<>();
    for (Sighting seen : all) {
      String line = line(seen, shortestName(seen.type(), classesByName));
      if (has(line, word) && (seen.event() != EventKind.START || !busy.contains(seen.kind()))) {
        linesByKind.computeIfAbsent(seen.kind(), none -> new TreeSet<>()).add(Text.safe(line));
      }
    }
    if (linesByKind.isEmpty()) {
      return all.isEmpty()
          ? "No agent has seen a message yet. 'causeline agent-flag' prints the argument for a JVM."
          : "Nothing in the catalog has that text.";
    }
    return linesByKind.values().stream()
        .map(lines -> String.join("\n", lines))
        .collect(Collectors.joining("\n\n"));
  }

  private static String line(Sighting seen, String name) {
    if (seen.event() == EventKind.FAIL) {
      return Explanation.pattern(seen.event(), seen.kind(), "") + "  # with " + name;
    }
    String fields =
        seen.fields().stream()
            .map(field -> field.path() + ": " + field.type())
            .collect(Collectors.joining(", "));
    return Explanation.pattern(
        seen.event(), seen.kind(), fields.isEmpty() ? name : name + "(" + fields + ")");
  }

  /** The name with as much before it as tells it from the other classes of that name. */
  private static String shortestName(String type, Map<String, Set<String>> classesByName) {
    if (TypeNames.isFailedReply(type)) {
      return TypeNames.FAILED_REPLY;
    }
    Set<String> namesakes = classesByName.getOrDefault(TypeNames.simpleName(type), Set.of());
    List<String> parts = List.of(type.split("[.$]"));
    for (int from = parts.size() - 1; from > 0; from--) {
      String name = String.join(".", parts.subList(from, parts.size()));
      if (namesakes.stream().filter(other -> TypeNames.matches(name, other)).count() == 1) {
        return name;
      }
    }
    return String.join(".", parts);
  }

  private static boolean has(String line, String word) {
    return line.toLowerCase(Locale.ROOT).contains(word.toLowerCase(Locale.ROOT));
  }
}
