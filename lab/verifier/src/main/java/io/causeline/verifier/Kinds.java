package io.causeline.verifier;

import io.causeline.wire.CapturePlan.Kind;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Says which actors a kind's name stands for: those born with it, and those declared so. */
record Kinds(Run run, Fields fields, List<Kind> declared) {

  /** Tests the lanes of incarnations. A null name is {@code any}. */
  IntPredicate named(@Nullable String name) {
    if (name == null) {
      return life -> true;
    }
    IntPredicate test = life -> run.actorKind(life).name().equals(name);
    for (Kind kind : declared) {
      if (kind.name().equals(name)) {
        test = test.or(fitting(kind));
      }
    }
    return test;
  }

  /** Whether a simple, nested or qualified name is this class's. */
  static boolean names(String written, String className) {
    return ("." + className.replaceFirst("\\$$", "").replace('$', '.')).endsWith("." + written);
  }

  private IntPredicate fitting(Kind kind) {
    Pattern glob =
        Pattern.compile(
            Arrays.stream(kind.pattern().split("\\*", -1))
                .map(Pattern::quote)
                .collect(Collectors.joining(".*")));
    List<Boolean> classFits =
        run.schema.kinds().stream().map(own -> names(kind.pattern(), own.className())).toList();
    return switch (kind.by()) {
      case NAME -> life -> glob.matcher(run.actorId(life).toString()).matches();
      case PATH ->
          life ->
              glob.matcher(run.actorKind(life).parentPath() + "/" + run.actorId(life)).matches();
      case CLASS -> life -> classFits.get(run.actorKind(life).index());
    };
  }
}
