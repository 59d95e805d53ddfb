package io.causeline.recorder.fields;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.ActorState;
import io.causeline.recorder.AppliedPlan;
import io.causeline.recorder.Await;
import io.causeline.recorder.RecorderTest;
import io.causeline.recorder.RoleReader;
import io.causeline.recorder.ring.RecordingOrder;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.CapturePlan.Capture;
import io.causeline.wire.EventKind;
import io.causeline.wire.OwnClasses;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Year;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NamesakesTest {
  @Test
  void aLargeApplicationIsReadByAnotherThreadAndTheNameIsInDoubtUntilThen(@TempDir Path folder)
      throws IOException {
    Files.createDirectory(folder.resolve("freight"));
    for (int file = 0; file <= MessageSearch.READ_AT_ONCE_MAX; file++) {
      Files.createFile(folder.resolve("freight/Class" + file + ".class"));
    }
    Thread sender = Thread.currentThread();
    Semaphore mayAnswer = new Semaphore(0);
    SendFinder finder =
        (file, names, classLoader) -> {
          assertThat(Thread.currentThread()).isNotSameAs(sender);
          mayAnswer.acquireUninterruptibly();
          return true;
        };
    var search =
        new MessageSearch(new OwnClasses(List.of(folder)), finder, new WeakReference<>(null));
    CapturePlan plan =
        RecorderTest.plan(1, List.of(), new Capture(EventKind.SEND, null, "Year", List.of()));
    var assignment = new RecordingOrder(1, new RecordingOrder.Node(1, 1, 1, 0, 0), plan, 0, false);
    RoleReader role =
        new AppliedPlan(
                assignment,
                null,
                new Namesakes(Set.of("freight.Year"), search),
                AllowedMethods.ONLY_HARMLESS,
                name -> {})
            .readerOf(new ActorState("Dock", "D-1", null, () -> ""));

    assertThat(Objects.requireNonNull(role.send(Year.of(1)).shape()).types())
        .containsExactly("Year?");
    mayAnswer.release();
    Await.until("the name is the application's", () -> !role.send(Year.of(1)).watched());
  }
}
