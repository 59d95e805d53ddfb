package io.causeline.engine.story;

import io.causeline.engine.protocol.CopiesWanted;
import io.causeline.engine.protocol.FiledTrigger;
import io.causeline.engine.protocol.Holdings;
import io.causeline.engine.protocol.Question;
import io.causeline.engine.protocol.Scan;
import io.causeline.engine.protocol.VertexWriter;
import io.causeline.engine.slice.stored.HeldRecords;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers the messages of an {@link Asker}. */
public final class Respondent {
  /** What a message asks for. */
  enum Subject {
    SCAN,
    QUESTIONS,
    TRIGGERS,
    COPIES
  }

  private Respondent() {}

  /** {@code decidedBy} asks this monitor's key owner, and gives null if there is none. */
  public static byte[] answer(
      byte[] message,
      HeldRecords records,
      Function<List<FiledTrigger>, @Nullable List<Long>> decidedBy) {
    ByteReader in = new ByteReader(message);
    ByteWriter out = new ByteWriter();
    switch (in.oneOf(Subject.values())) {
      case SCAN -> records.scan(Scan.read(in), searched(in)).write(out);
      case COPIES -> records.give(CopiesWanted.read(in)).write(out);
      case QUESTIONS -> {
        VertexWriter vertices = new VertexWriter();
        records
            .answer(in.list(it -> new HeldRecords.Inquiry(Question.read(it), searched(it))))
            .forEach(reply -> reply.write(out, vertices));
      }
      case TRIGGERS ->
          Objects.requireNonNullElse(decidedBy.apply(in.list(FiledTrigger::read)), List.<Long>of())
              .forEach(out::varint);
    }
    return out.toArray();
  }

  /** The message whose answer is a {@code CopiesGiven}. */
  public static byte[] asking(CopiesWanted wanted) {
    ByteWriter out = new ByteWriter().int8(Subject.COPIES.ordinal());
    wanted.write(out);
    return out.toArray();
  }

  private static @Nullable Holdings searched(ByteReader in) {
    return in.int8() == 0 ? null : new Holdings().read(in);
  }
}
