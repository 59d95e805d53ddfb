package io.causeline.engine.owner;

import io.causeline.engine.host.RuleEdition;
import io.causeline.engine.host.Situation;
import io.causeline.engine.protocol.Messages;
import io.causeline.report.Gap;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import java.util.Collection;
import java.util.Collections;
import java.util.List;

/**
 * The gaps that the leader opens when checking is late. It tells the key owners of them, and each
 * partition says when it has checked their time after all.
 */
public final class LeadersGaps {
  private LeadersGaps() {}

  /** The message that tells a key owner of these gaps. */
  public static byte[] message(List<Gap> gaps) {
    var all = new LackGaps();
    gaps.forEach(all::keep);
    ByteWriter out = Messages.begin(new ByteWriter(), Messages.Part.FLAGGED);
    all.write(out, true);
    return out.toArray();
  }

  static void read(ByteReader in, Collection<Partition> partitions) {
    var told = new LackGaps();
    told.read(in);
    partitions.forEach(partition -> partition.leadersGaps.addAll(told));
  }

  /** A gap grows until all partitions have passed it, and none says anything before then. */
  static List<Gap> checked(Partition partition, RuleEdition rules, Situation situation) {
    LackGaps gaps = partition.leadersGaps;
    if (gaps.isEmpty()
        || partition.owesLateCheck()
        || Math.min(Collections.min(situation.checkedThrough()), partition.pass.judgedThrough())
            <= Math.max(situation.flaggedThrough(), gaps.end())) {
      return List.of();
    }
    List<Gap> checked = gaps.checked(partition, rules, partition.leftUnchecked);
    gaps.clear();
    return checked;
  }
}
