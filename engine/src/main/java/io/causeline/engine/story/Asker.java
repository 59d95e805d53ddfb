package io.causeline.engine.story;

import io.causeline.engine.order.Lookup;
import io.causeline.engine.plan.RecordType;
import io.causeline.engine.plan.RecordTypes;
import io.causeline.engine.protocol.FiledTrigger;
import io.causeline.engine.protocol.Holdings;
import io.causeline.engine.protocol.Scan;
import io.causeline.engine.protocol.ScanReply;
import io.causeline.engine.protocol.VertexReader;
import io.causeline.engine.story.Respondent.Subject;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.batch.Definitions;
import java.util.List;
import java.util.Objects;

/** Puts one story's questions to all monitors, and merges their answers. */
final class Asker {
  private final Sources sources;
  private final Definitions<RecordType> types = new RecordTypes().newReader();

  Asker(Sources sources) {
    this.sources = sources;
  }

  /** Adds to the reply. With {@code again}, any copy is read of the slices that it lacks. */
  void scan(Scan scan, boolean again, ScanReply reply) {
    ByteWriter out = begin(Subject.SCAN);
    scan.write(out);
    writeSearched(again, reply.holdings, out);
    answersTo(out).forEach(in -> reply.read(in, new VertexReader(types)));
  }

  void answer(List<Lookup> lookups) {
    ByteWriter out = begin(Subject.QUESTIONS).varint(lookups.size());
    for (Lookup lookup : lookups) {
      Objects.requireNonNull(lookup.question).write(out);
      writeSearched(lookup.ofSpares, lookup.reply.holdings, out);
    }
    for (ByteReader in : answersTo(out)) {
      VertexReader vertices = new VertexReader(types);
      lookups.forEach(lookup -> lookup.reply.read(in, vertices));
    }
  }

  /** For each trigger a time by which it had its verdict, or 0. */
  long[] decidedBy(List<FiledTrigger> triggers) {
    long[] times = new long[triggers.size()];
    ByteWriter out = begin(Subject.TRIGGERS).varint(triggers.size());
    triggers.forEach(trigger -> trigger.write(out));
    for (ByteReader in : triggers.isEmpty() ? List.<ByteReader>of() : answersTo(out)) {
      for (int at = 0; in.remaining() > 0; at++) {
        times[at] = Math.max(times[at], in.varint());
      }
    }
    return times;
  }

  private static ByteWriter begin(Subject subject) {
    return new ByteWriter().int8(subject.ordinal());
  }

  private static void writeSearched(boolean again, Holdings searched, ByteWriter out) {
    out.int8(again ? 1 : 0);
    if (again) {
      searched.write(out);
    }
  }

  private List<ByteReader> answersTo(ByteWriter message) {
    return sources.askAll(message.toArray()).stream().map(ByteReader::new).toList();
  }
}
