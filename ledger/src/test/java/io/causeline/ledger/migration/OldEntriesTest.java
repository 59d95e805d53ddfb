package io.causeline.ledger.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.Codec;
import io.causeline.ledger.Samples;
import io.causeline.ledger.layout.Command;
import io.causeline.ledger.store.Entries;
import io.causeline.report.Gap;
import java.util.List;
import org.junit.jupiter.api.Test;

class OldEntriesTest {
  @Test
  void onlyAnEntryOfAnOldFormatSaysInWordsThatAPeerIsGone() {
    String reason = "an operator has said that the peer has stopped";
    var at = Samples.START;
    List<Gap> closed =
        List.of(new Gap("g", List.of(), at, at, reason, null, null, null, List.of()));

    assertThat(readBack(5, closed)).isEqualTo(new Command.PeerGone(closed));
    assertThat(readBack(6, closed)).isInstanceOf(Command.Submit.class);
    assertThat(readBack(5, List.of(Samples.gap("g", at)))).isInstanceOf(Command.Submit.class);
  }

  private static Command readBack(int format, List<Gap> gaps) {
    Command submit = new Command.Submit(Samples.findings(List.of(), gaps));
    var batch = new Command.Batch(1, 1, List.of(submit));
    byte[] json = Codec.write(new Command.Entry(format, "0.5.0", 1, 0, List.of(batch)));
    return Entries.read(json).batches().get(0).commands().get(0);
  }
}
