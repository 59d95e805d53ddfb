package io.causeline.engine.owner;

import io.causeline.engine.host.Timing;
import io.causeline.engine.loss.Coverage;
import io.causeline.engine.protocol.Letters;
import io.causeline.engine.protocol.Question;
import io.causeline.engine.protocol.Reply;
import io.causeline.engine.state.Residences;
import io.causeline.wire.ByteReader;
import io.causeline.wire.Keys;
import io.causeline.wire.Slices;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Answers other owners' questions about where an entity has lived. */
final class Overlaps {
  private record Asked(String by, long ticket, Question question, long at) {}

  private final Map<Integer, Partition> partitions;
  private final Letters toKeys;
  private final List<Asked> asked = new ArrayList<>();

  Overlaps(Map<Integer, Partition> partitions, Letters toKeys) {
    this.partitions = partitions;
    this.toKeys = toKeys;
  }

  void asked(String by, ByteReader in, long now) {
    asked.add(new Asked(by, in.varint(), Question.read(in), now));
  }

  /** Answers what it can, and drops what the askers have given up. */
  void answerAll(long now) {
    asked.removeIf(question -> answer(question) || now - question.at > Timing.ANSWER_AWAITED);
  }

  /** Returns false until the entity's partition has come far enough. */
  private boolean answer(Asked question) {
    long actor = question.question.subjects()[0];
    Partition partition = partitions.get(Keys.partition(actor));
    boolean isStay = question.question.kind() == Question.Kind.STAY;
    if (partition == null || seenThrough(partition.pass, isStay) < question.question.to()) {
      return false;
    }
    Reply reply = new Reply();
    reply.partial =
        isStay
            ? !hasStayed(partition.pass, question.question)
            : mayHaveOverlapped(partition.pass, question.question);
    toKeys.reply(question.by, question.ticket, reply);
    return true;
  }

  /** A twin's start lies in a slice that the asker has taken, however far the frontiers trail. */
  private static long seenThrough(Pass pass, boolean isStay) {
    return isStay ? pass.moment.frontier() : Slices.lastMicro(pass.moment.lastSlice());
  }

  /**
   * A lost stop shows as an overlap once the next start is seen, but a lost start shows nothing.
   * That of either incarnation may lie at any time before the question's.
   */
  private static boolean mayHaveOverlapped(Pass pass, Question question) {
    long actor = question.subjects()[0];
    int node = (int) question.subjects()[1];
    int earlierNode = (int) question.subjects()[2];
    Coverage coverage = pass.scope.coverage.seenFrom(node);
    boolean laterStartMayBeLost =
        coverage.lacksRecords(question.from(), question.to())
            || coverage.hasLost(node, 0, question.from());
    return pass.residences.hasOverlapped(actor)
        || coverage.hasLost(earlierNode, 0, question.from())
        || coverage.lacksState(0, question.to())
        || (laterStartMayBeLost && !pass.residences.livesOn(actor, node, question.subjects()[3]));
  }

  /** A stay is known only as far as its stop could not have been missed. */
  private static boolean hasStayed(Pass pass, Question question) {
    long[] subjects = question.subjects();
    Residences.Stay stay = pass.residences.stay(subjects[0], question.from(), question.to());
    Coverage coverage = pass.scope.coverage;
    return stay != null
        && LongStream.of(subjects).skip(1).noneMatch(lost -> lost == stay.node())
        && pass.roster.endedAt(stay.node()) >= question.to()
        && !coverage.hasLost(stay.node(), stay.from(), question.to())
        && !coverage.lacksState(stay.from(), question.to())
        && !coverage.idsHideHandOff(stay.from(), question.to());
  }
}
