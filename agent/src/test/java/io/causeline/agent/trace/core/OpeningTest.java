package io.causeline.agent.trace.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.Stamps;
import io.causeline.agent.trace.actors.Arrivals;
import io.causeline.agent.trace.core.LaneTest.Actor;
import io.causeline.agent.trace.core.LaneTest.Envelope;
import io.causeline.agent.trace.core.LaneTest.Load;
import io.causeline.recorder.doubles.MemoryNode;
import io.causeline.recorder.doubles.Transcript;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.CapturePlan.Capture;
import io.causeline.wire.EventKind;
import io.causeline.wire.Notice;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import java.util.List;
import org.junit.jupiter.api.Test;

class OpeningTest {
  @Test
  void withAShowTheStepOfAnActorWithAStashIsWrittenBeforeItsHandlerCanHang() {
    assertThat(recordsWhileItHandles(List.of("id"), false))
        .containsExactly(RecordKind.ROOT, RecordKind.TENTATIVE);
  }

  @Test
  void soItIsWithNoShow() {
    assertThat(recordsWhileItHandles(List.of(), false)).contains(RecordKind.TENTATIVE);
  }

  @Test
  void theFrameworksSendIsWrittenThoughTheStepIsStillOwed() {
    assertThat(recordsWhileItHandles(List.of(), true)).containsExactly(RecordKind.ROOT);
  }

  @Test
  void aKillOwnsUpToSuchAStep() {
    assertThat(killedWhileItHandles(List.of(), true).notices())
        .anyMatch(it -> it instanceof Notice.Loss loss && loss.scope() == Notice.Scope.OWED);
  }

  @Test
  void aLaterKillDoesNot() {
    assertThat(killed(List.of(), true, /* whileItHandles= */ false).notices())
        .anyMatch(it -> it instanceof Notice.Loss loss && loss.scope() == Notice.Scope.OWED_EVENTS)
        .noneMatch(it -> it instanceof Notice.Loss loss && loss.scope() == Notice.Scope.OWED);
  }

  private static List<RecordKind> recordsWhileItHandles(List<String> shown, boolean awaitsJournal) {
    return killedWhileItHandles(shown, awaitsJournal).entries().stream()
        .filter(entry -> entry.message().equals("Load"))
        .map(Transcript.Entry::kind)
        .toList();
  }

  private static Transcript killedWhileItHandles(List<String> shown, boolean awaitsJournal) {
    return killed(shown, awaitsJournal, /* whileItHandles= */ true);
  }

  private static Transcript killed(
      List<String> shown, boolean awaitsJournal, boolean whileItHandles) {
    var named = List.of(new Capture(EventKind.SEND, null, "Load", List.of()));
    var plan = new CapturePlan(1, shown, List.of(), List.of(), List.of(), named);
    Transcript shipped = new Transcript();
    MemoryNode node = new MemoryNode(1, plan, shipped::add);
    Node.use(node.recorder());
    Actor stasher = new Actor("stasher");
    Frame spawning = Frame.originate();
    TracedActor traced = new TracedActor(stasher, spawning);
    Frame.leave(spawning);
    traced.identify(OpeningTest.class);
    traced.noteStash();
    traced.writing = awaitsJournal ? new Load(0) : null;
    stasher.causelineHold(traced);
    Envelope letter = new Envelope(new Load(1));
    letter.causelineCarry(Stamp.NONE, Stamps.NO_PAST, letter.causelineMessage());

    Object handling = Arrivals.receive(stasher, letter);
    if (!whileItHandles) {
      Lane.leaveActor(handling);
    }
    try {
      node.kill();
      node.finishKilled();
      return shipped;
    } finally {
      if (whileItHandles) {
        Lane.leaveActor(handling);
      }
    }
  }
}
