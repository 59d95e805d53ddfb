package io.causeline.engine.gap;

import io.causeline.engine.loss.Loss;
import io.causeline.wire.LossCause;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The triggers of a stretch of time that one partition never saw, or has forgotten.
 *
 * @param rules empty for all
 * @param culprit the loss of a node that it follows from, if any
 */
public record Unjudged(
    long from, long to, List<String> rules, LossCause cause, @Nullable Loss culprit) {
  public Unjudged(long from, long to, List<String> rules, LossCause cause) {
    this(from, to, rules, cause, null);
  }

  public static Unjudged forgotten(long from, long to, List<String> rules, String reason) {
    return new Unjudged(from, to, rules, LossCause.of(LossCause.Kind.FORGOTTEN, reason));
  }
}
