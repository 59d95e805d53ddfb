package io.causeline.engine.slice;

import io.causeline.engine.host.Timing;
import io.causeline.engine.protocol.Question;
import io.causeline.engine.slice.answer.FairQueue;
import io.causeline.engine.slice.stored.Sifting;
import io.causeline.wire.ByteReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The questions that a slice's owner has yet to answer. Rules take turns, so a costly one delays
 * only its own. A question that is repeated while it waits is answered once, so a long queue makes
 * no new work. See journal/decisions/each-rules-share.md.
 */
final class OpenQuestions {
  /** A question about more records is a wide search's. Chains and first rounds ask for fewer. */
  private static final int NARROW_RECORDS_MAX = 128;

  static final class Asked {
    final String by;
    final long ticket;
    final Question question;
    private final int share;

    /** When it was last asked. */
    long at;

    @Nullable Sifting sifting;

    private Asked(String by, ByteReader in) {
      this.by = by;
      ticket = in.varint();
      question = Question.read(in);
      share = (int) in.signed();
    }

    private Name name() {
      return new Name(by, ticket);
    }
  }

  private record Name(String by, long ticket) {}

  final FairQueue<Asked> narrow = new FairQueue<>(asked -> asked.share);
  final FairQueue<Asked> wide = new FairQueue<>(asked -> asked.share);

  private final Map<Name, Asked> byName = new HashMap<>();
  private final List<Asked> putOff = new ArrayList<>();

  void read(String by, ByteReader in, long now) {
    Asked asked = new Asked(by, in);
    Asked earlier = byName.putIfAbsent(asked.name(), asked);
    (earlier == null ? asked : earlier).at = now;
    if (earlier == null) {
      queue(asked);
    }
  }

  void beginTurn(long now) {
    putOff.forEach(this::queue);
    putOff.clear();
    // Their askers have given up, and a backlog would otherwise grow for as long as it lasts.
    if (byName.values().removeIf(asked -> isGivenUp(asked, now))) {
      narrow.removeIf(asked -> isGivenUp(asked, now));
      wide.removeIf(asked -> isGivenUp(asked, now));
    }
  }

  /** For one that was taken from its queue, and must wait for a slice until the next turn. */
  void putOff(Asked asked) {
    putOff.add(asked);
  }

  /** For one that was taken from its queue, and is done with. */
  void close(Asked asked) {
    byName.remove(asked.name());
  }

  private void queue(Asked asked) {
    long records = (long) asked.question.limit() + asked.question.subjects().length;
    (records > NARROW_RECORDS_MAX ? wide : narrow).add(asked);
  }

  private static boolean isGivenUp(Asked asked, long now) {
    return now - asked.at > Timing.ANSWER_AWAITED;
  }
}
