package io.causeline.engine.gap;

import io.causeline.wire.LossCause;
import java.util.List;

/**
 * The triggers of a stretch of time that one partition never saw, or has forgotten.
 *
 * @param rules empty for all
 */
public record Unjudged(long from, long to, List<String> rules, LossCause cause) {
  public static Unjudged forgotten(long from, long to, List<String> rules, String reason) {
    return new Unjudged(from, to, rules, LossCause.of(LossCause.Kind.FORGOTTEN, reason));
  }
}
