package io.causeline.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.truth.ActorKind;
import io.causeline.truth.Field;
import io.causeline.truth.MessageType;
import io.causeline.truth.Schema;
import io.causeline.truth.Truth;
import io.causeline.truth.TruthLog;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches skip the steps of an actor that is far behind, and must still find every path. */
class BacklogTest {
  private static final int ACTORS = 4;
  private static final int ALLOWED_STEPS = 3;

  private final Schema schema = new Schema();
  private final MessageType work = schema.message("Work");
  private final ActorKind workers = schema.entity("Worker", Field.number("id"));
  private long now;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void orderAndStepsAgreeWithAPlainSearch(long seed) throws IOException {
    var random = new Random(seed);
    var loaded = RunLoader.load(backlog(random), new Progress(line -> {}));
    Run run = loaded.run();
    var lives = new Lives(run);
    var desk = new Desk(run, loaded.fields(), lives, new Horizons(run), 0);
    var cramped = new Order(run, desk.horizons(), 3, Integer.MAX_VALUE);
    var byTime = new Order(run, desk.horizons(), 3, random.nextInt(3));
    for (int trial = 0; trial < 100; trial++) {
      int first = random.nextInt(run.size);
      BitSet later = futureOf(run, first);
      for (int second : random.ints(100, 0, run.size).toArray()) {
        assertThat(desk.order().before(first, second)).isEqualTo(later.get(second));
        assertThat(cramped.before(first, second)).isEqualTo(later.get(second));
        assertThat(byTime.before(first, second)).isEqualTo(later.get(second));
      }
      for (int life = 0; life < ACTORS; life++) {
        int[] steps =
            IntStream.range(run.laneFirst[life], run.laneEnd(life))
                .filter(event -> later.get(event) && run.opens(event))
                .limit(ALLOWED_STEPS + 1)
                .toArray();
        var window =
            new StepWindow(desk, first, ALLOWED_STEPS, Window.NEVER, IntArrayList.of(life));
        assertThat(window.steps().toIntArray()).containsExactly(steps);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void noNewsIsOverlookedEvenToTheMicrosecond(long seed) throws IOException {
    Run run = RunLoader.load(backlog(new Random(seed)), new Progress(line -> {})).run();
    var horizons = new Horizons(run);
    for (int life = 0; life < ACTORS; life++) {
      long latest = Long.MIN_VALUE;
      for (int event = run.laneFirst[life] + 1; event < run.laneEnd(life); event++) {
        if (run.opens(event) && run.time(run.link[event]) > latest) {
          latest = run.time(run.link[event]);
          assertThat(horizons.firstToHear(life, latest)).isEqualTo(event);
        }
        assertThat(horizons.isOutOfNews(event, latest)).isFalse();
      }
    }
  }

  /**
   * Actor {@code n} keeps {@code 100 n} messages waiting, and now and then takes the newest. Many
   * events share a microsecond.
   */
  private Truth backlog(Random random) throws IOException {
    TruthLog log = TruthLog.inMemory(0, "node", schema, () -> now);
    List<Deque<Long>> mailboxes =
        Stream.<Deque<Long>>generate(ArrayDeque::new).limit(ACTORS).toList();
    IntStream.range(0, ACTORS).forEach(id -> log.start(workers, id));
    for (int turn = 0; turn < 5_000; turn++) {
      now += random.nextInt(2);
      int actor = random.nextInt(ACTORS);
      Deque<Long> recipient = mailboxes.get(random.nextInt(ACTORS));
      Deque<Long> mailbox = mailboxes.get(actor);
      if (mailbox.size() > 100 * actor) {
        log.receive(actor, random.nextInt(50) == 0 ? mailbox.removeLast() : mailbox.removeFirst());
        recipient.add(log.send(actor, work));
      } else if (random.nextBoolean()) {
        recipient.add(log.rootSend(work));
      }
    }
    return Truth.of(List.of(log));
  }

  private static BitSet futureOf(Run run, int start) {
    var reached = new BitSet();
    var pending = IntArrayList.of(start);
    IntConsumer visit =
        event -> {
          if (!reached.get(event)) {
            reached.set(event);
            pending.push(event);
          }
        };
    while (!pending.isEmpty()) {
      int event = pending.popInt();
      run.forEachSuccessor(event, visit);
      if (event + 1 < run.laneEnd(run.lane(event))) {
        visit.accept(event + 1);
      }
    }
    return reached;
  }
}
