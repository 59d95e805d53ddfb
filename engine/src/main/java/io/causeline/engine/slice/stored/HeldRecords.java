package io.causeline.engine.slice.stored;

import io.causeline.engine.host.Situation;
import io.causeline.engine.host.SpareTime;
import io.causeline.engine.pieces.PieceSource;
import io.causeline.engine.protocol.AnswerRoom;
import io.causeline.engine.protocol.CopiesGiven;
import io.causeline.engine.protocol.CopiesWanted;
import io.causeline.engine.protocol.Holdings;
import io.causeline.engine.protocol.Question;
import io.causeline.engine.protocol.Reply;
import io.causeline.engine.protocol.Scan;
import io.causeline.engine.protocol.ScanReply;
import io.causeline.engine.slice.stored.LogAnswerer.Asked;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads one monitor's records for a story, on a thread that does no checking. It serves one
 * message, and keeps nothing after it.
 *
 * <p>Three monitors hold each slice. So each is first asked about its own, and then about any that
 * the answers have left out. The first time, {@code searched} is null.
 */
public final class HeldRecords {
  private static final int QUESTIONS_A_TURN = 4;
  private static final long DECODED_BYTES_MAX = 8 << 20;
  private static final long ANSWER_BYTES_MAX = 4 << 20;

  private final Copies copies;

  public HeldRecords(
      PieceSource log, ArchiveKeeper old, Situation situation, String self, SpareTime spare) {
    copies = new Copies(log, old, situation, self, spare);
  }

  public ScanReply scan(Scan scan, @Nullable Holdings searched) {
    return new ValueScan(copies, scan).answer(searched);
  }

  public CopiesGiven give(CopiesWanted wanted) {
    return new CopyReader(copies, wanted).answer();
  }

  /** A question as it is put to the archives. */
  public record Inquiry(Question question, @Nullable Holdings searched) {}

  public List<Reply> answer(List<Inquiry> inquiries) {
    var room = new AnswerRoom(ANSWER_BYTES_MAX);
    List<Asked> all =
        inquiries.stream().map(it -> new Asked(it.question, it.searched, new Reply(room))).toList();
    LogAnswerer log = new LogAnswerer(copies);
    // The archive's catalogs make other questions cheap. A record itself is found in the log.
    askArchive(all.stream().filter(it -> it.searched() == null && !isPast(it)).toList());
    all.stream()
        .filter(it -> it.searched() == null && isPast(it))
        .forEach(it -> log.answerPast(it.question(), it.reply()));
    log.answerOthers(all.stream().filter(it -> !isPast(it)).toList());
    askArchive(all.stream().filter(it -> it.searched() != null).toList());
    return all.stream().map(Asked::reply).toList();
  }

  private static boolean isPast(Asked asked) {
    return asked.question().kind() == Question.Kind.PAST;
  }

  private void askArchive(List<Asked> questions) {
    for (int at = 0; at < questions.size(); at += QUESTIONS_A_TURN) {
      List<Asked> some = questions.subList(at, Math.min(questions.size(), at + QUESTIONS_A_TURN));
      copies.ofArchive(
          archive -> {
            var answerer = new ArchiveAnswerer(archive, DECODED_BYTES_MAX);
            for (Asked asked : some) {
              Holdings searched = asked.searched();
              if (searched != null) {
                searched.addAll(asked.reply().holdings, 0, Long.MAX_VALUE);
              }
              answerer.answer(asked.question(), searched, asked.reply());
            }
            return some;
          });
    }
  }
}
