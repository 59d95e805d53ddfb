package io.causeline.monitor.story;

import io.causeline.engine.host.Situation;
import io.causeline.engine.past.Keepers;
import io.causeline.engine.protocol.CopiesGiven;
import io.causeline.engine.protocol.CopiesWanted;
import io.causeline.engine.story.Respondent;
import io.causeline.wire.ByteReader;
import io.causeline.wire.Keys;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.LongConsumer;

/** The monitors' logs and archives for one study, which reads them as a story does. */
final class ClusterKeepers implements Keepers {
  static final long SUBJECT = Keys.code("(a study)");
  private static final int POLLS_A_PAUSE = 10;

  private final Stories stories;
  private final StoryPost post;
  private final StoryThrottle throttle;
  private final LongConsumer onReached;

  ClusterKeepers(Stories stories, StoryPost post, StoryThrottle throttle, LongConsumer onReached) {
    this.stories = stories;
    this.post = post;
    this.throttle = throttle;
    this.onReached = onReached;
  }

  @Override
  public Situation situation() {
    return stories.currentSituation();
  }

  @Override
  public CopiesGiven askSelf(CopiesWanted wanted) {
    return stories.heldRecords(situation(), throttle).give(wanted);
  }

  @Override
  public List<CopiesGiven> askAll(CopiesWanted wanted) {
    try {
      return post.askAll(SUBJECT, Respondent.asking(wanted), throttle::requireWanted).stream()
          .map(answer -> CopiesGiven.read(new ByteReader(answer)))
          .toList();
    } catch (InterruptedException stopping) {
      throw new CancellationException();
    }
  }

  @Override
  public void awaitTurn() {
    throttle.awaitTurn();
  }

  @Override
  public void pause() {
    for (int poll = 0; poll < POLLS_A_PAUSE; poll++) {
      throttle.pause();
    }
  }

  @Override
  public void reached(long micros) {
    onReached.accept(micros);
  }
}
