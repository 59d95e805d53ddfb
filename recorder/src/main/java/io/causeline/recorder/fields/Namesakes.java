package io.causeline.recorder.fields;

import io.causeline.recorder.base.Log;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.TypeNames;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Says what a name means that fits both one of the application's classes and the framework's. It
 * means the application's if that is a message. If nothing shows that, as for a state {@code Done},
 * the rule may mean either.
 */
public final class Namesakes {
  public static final Namesakes NONE = new Namesakes(Set.of(), null);

  /** An answer that may be unknown. */
  public enum Fit {
    NO,
    MAYBE,
    YES
  }

  private final Set<String> own;
  private final @Nullable MessageSearch search;
  private final Set<String> said = ConcurrentHashMap.newKeySet();

  Namesakes(Set<String> own, @Nullable MessageSearch search) {
    this.own = own;
    this.search = search;
  }

  /** Runs the action whenever a name that was in doubt may no longer be. */
  public void onLateAnswer(Runnable action) {
    if (search != null) {
      search.onLateAnswer(action);
    }
  }

  /** The simple names that the plan reads fields of, and that the application has a class for. */
  public List<String> ownNamesIn(CapturePlan plan) {
    return own.stream()
        .map(TypeNames::simpleName)
        .filter(
            name ->
                plan.captures().stream()
                    .anyMatch(it -> name.equals(it.type()) && !it.fields().isEmpty()))
        .toList();
  }

  /** For a name that fits this ancestor of a message's class. */
  public Fit fit(String written, String ancestor) {
    if (TypeNames.matches(written, ancestor, own)) {
      return Fit.YES;
    }
    List<String> namesakes =
        own.stream().filter(it -> TypeNames.matches(written, it)).sorted().toList();
    List<Fit> messages =
        namesakes.stream().map(it -> search == null ? Fit.NO : search.isMessage(it)).toList();
    boolean hidden = messages.contains(Fit.YES);
    if ((hidden || !messages.contains(Fit.MAYBE)) && said.add(written)) {
      String meaning = hidden ? "means %s, and does not match %s" : "may mean %s, or %s";
      Log.warn(
          ("in the rules, '%s' " + meaning + ". Write the package of the one you mean")
              .formatted(written, String.join(" or ", namesakes), ancestor));
    }
    return hidden ? Fit.NO : Fit.MAYBE;
  }
}
