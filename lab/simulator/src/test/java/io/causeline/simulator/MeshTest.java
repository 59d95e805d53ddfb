package io.causeline.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.workload.Kind;
import io.causeline.workload.Load;
import io.causeline.workload.Message;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class MeshTest implements Mesh.Listener {
  private final List<Envelope> received = new ArrayList<>();
  private final List<Integer> goneIds = new ArrayList<>();

  @Override
  public void onEnvelope(Envelope envelope) {
    received.add(envelope);
  }

  @Override
  public void onDeath(int worker, int[] monitorIds) {
    IntStream.of(monitorIds).forEach(goneIds::add);
  }

  @Test
  @Timeout(60)
  void aBacklogArrivesInOrderAndADeathIsNoticed() throws Exception {
    Load load = new Load(1, 1, 0, List.of(), Load.Burst.NONE);
    Settings settings = new Settings(1, 2, 1, load, Loopback.freeAddresses(2), List.of(), 1);
    List<Envelope> sent =
        IntStream.range(0, 200_000)
            .mapToObj(i -> new Envelope(0, Kind.DOCK, i, new Message.Book(i), i, i, i, 1, 1))
            .toList();
    try (Mesh survivor = new Mesh(settings, settings.workers(), 0, new int[] {7}, this)) {
      try (Mesh victim = new Mesh(settings, settings.workers(), 1, new int[] {8, 9}, this)) {
        var dialling = new FutureTask<>(() -> connect(victim));
        new Thread(dialling).start();
        connect(survivor);
        dialling.get();
        sent.forEach(envelope -> victim.send(0, envelope));
        while (received.size() < sent.size()) {
          victim.poll(0);
          survivor.poll(1);
        }
      }
      while (!survivor.isDone()) {
        survivor.poll(1);
      }
    }
    assertThat(received).isEqualTo(sent);
    assertThat(goneIds).containsExactly(8, 9);
  }

  @Test
  @Timeout(60)
  void aProcessThatIsLostBeforeItConnectsHoldsNobodyUp() throws Exception {
    Load load = new Load(1, 1, 0, List.of(), Load.Burst.NONE);
    Settings settings = new Settings(1, 2, 1, load, Loopback.freeAddresses(2), List.of(), 1);
    try (Mesh mesh = new Mesh(settings, settings.workers(), 0, new int[] {7}, this)) {
      assertThat(mesh.connect()).isFalse();
      assertThat(mesh.awaited()).containsExactly(settings.workers().get(1));

      mesh.abandon(1);

      assertThat(mesh.connect()).isTrue();
    }
  }

  private static Mesh connect(Mesh mesh) throws IOException {
    while (!mesh.connect()) {
      Thread.onSpinWait();
    }
    mesh.poll(0);
    return mesh;
  }
}
