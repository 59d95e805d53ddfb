package io.causeline.engine.owner;

import io.causeline.engine.host.Timing;
import io.causeline.engine.protocol.Letters;
import io.causeline.engine.protocol.Question;
import io.causeline.engine.protocol.Reply;
import io.causeline.wire.ByteReader;
import io.causeline.wire.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Answers other owners' questions about whether an entity may have lived twice at once. */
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
    if (partition == null
        || partition.pass.moment.frontier() + Timing.CLOCK_ERROR_MAX * 2 < question.question.to()) {
      return false;
    }
    Reply reply = new Reply();
    Pass pass = partition.pass;
    long from = question.question.from();
    long to = question.question.to();
    // A lost stop shows as an overlap once the next start is seen, but a lost start shows nothing.
    reply.partial =
        pass.residences.hasOverlapped(actor)
            || pass.scope.coverage.lacksState(from, to)
            || (pass.scope.coverage.lacksRecords(from, to)
                && !pass.residences.livesOn(actor, (int) question.question.subjects()[1]));
    toKeys.reply(question.by, question.ticket, reply);
    return true;
  }
}
