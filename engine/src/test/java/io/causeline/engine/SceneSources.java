package io.causeline.engine;

import io.causeline.engine.story.Sources;
import io.causeline.report.Gap;
import io.causeline.report.Report;
import io.causeline.report.Story;
import io.causeline.report.StoryQuery;
import io.causeline.report.Times;
import io.causeline.wire.CapturePlan;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives a story what a {@link Scene} has stored.
 *
 * @param sizes is told the bytes of each message between the monitors
 */
record SceneSources(
    Scene scene,
    Function<byte[], List<byte[]>> monitors,
    IntConsumer sizes,
    long lossesDeletedThrough)
    implements Sources {
  static Story tell(Scene scene, StoryQuery query, IntConsumer sizes) {
    return scene.engine.story(
        query, CapturePlan.EMPTY, all -> new SceneSources(scene, all, sizes, 0));
  }

  @Override
  public List<byte[]> askAll(byte[] message) {
    sizes.accept(message.length);
    List<byte[]> answers = monitors.apply(message);
    answers.forEach(answer -> sizes.accept(answer.length));
    return answers;
  }

  @Override
  public Stream<Report> stored(
      boolean suspects, @Nullable String rule, @Nullable String key, long from, long to) {
    return (suspects ? scene.suspects() : scene.reports())
        .stream()
            .filter(
                it ->
                    key == null
                        || it.bindings().values().stream()
                            .map(String::valueOf)
                            .anyMatch(key::equals))
            .sorted(Comparator.comparing(Report::settledAt).reversed());
  }

  @Override
  public Stream<Gap> gaps(long from, long to) {
    return scene.gaps().stream().filter(gap -> Times.micros(gap.from()) <= to);
  }

  @Override
  public long checkedThrough(int partition, long wanted) {
    return Times.micros(scene.checkedThrough());
  }

  @Override
  public long deletedThrough(String rule) {
    return 0;
  }
}
