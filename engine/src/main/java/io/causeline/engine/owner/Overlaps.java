package io.causeline.engine.owner;

import io.causeline.engine.host.Timing;
import io.causeline.engine.loss.Coverage;
import io.causeline.engine.protocol.Letters;
import io.causeline.engine.protocol.Question;
import io.causeline.engine.protocol.Reply;
import io.causeline.report.NodeState;
import io.causeline.wire.ByteReader;
import io.causeline.wire.Keys;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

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
    // A twin's start lies in a slice that the asker has taken, however far the frontiers trail.
    if (partition == null
        || Slices.lastMicro(partition.pass.moment.lastSlice()) < question.question.to()) {
      return false;
    }
    Reply reply = new Reply();
    reply.partial = mayHaveOverlapped(partition.pass, question.question);
    toKeys.reply(question.by, question.ticket, reply);
    return true;
  }

  /**
   * A lost stop shows as an overlap once the next start is seen, but a start that was lost or
   * withheld shows nothing. That of either incarnation may lie at any time before the question's. A
   * change in the form of ids hides a start too, and shows only at the next start or stop.
   */
  private static boolean mayHaveOverlapped(Pass pass, Question question) {
    long actor = question.subjects()[0];
    long later = question.subjects()[1];
    int earlierNode = (int) question.subjects()[2];
    Coverage coverage = pass.scope.coverage.seenFrom(Stamp.node(later));
    boolean startSeen = later == Question.SEEN_START;
    boolean laterStartMayBeUnseen =
        !startSeen
            && (coverage.lacksRecords(question.from(), question.to())
                || mayHideStart(pass, Stamp.node(later), question.to()));
    return pass.residences.hasOverlapped(actor)
        || mayHideStart(pass, earlierNode, startSeen ? question.to() : question.from())
        || pass.scope.coverage.idsHideHandOff(joinedAt(pass, earlierNode), question.to())
        || coverage.lacksState(0, question.to())
        || (laterStartMayBeUnseen && !pass.residences.hasLivedSince(actor, later));
  }

  private static boolean mayHideStart(Pass pass, int node, long until) {
    return pass.scope.coverage.mayHideStart(node, joinedAt(pass, node), until);
  }

  private static long joinedAt(Pass pass, int node) {
    NodeState known = pass.roster.get(node);
    return known == null ? 0 : known.joinedAt();
  }
}
