package io.causeline.simulator;

import io.causeline.truth.Truth;
import io.causeline.truth.TruthClock;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.protocol.AgentMessage;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Writes the batches of real agents to a {@link Tape}. Their names end in a dash and a number from
 * 0, as in the ground truth, which the application writes to the same folder.
 */
public final class Tap implements AutoCloseable {
  private final Path folder;
  private final String rules;
  private final CapturePlan plan;
  private final List<List<byte[]>> batches = new ArrayList<>();
  private final Set<String> exited = new HashSet<>();
  private final StandIn standIn;

  /** The tape starts now. */
  public Tap(Path folder, int nodes, String rules, CapturePlan plan, int port) throws IOException {
    this.folder = folder;
    this.rules = rules;
    this.plan = plan;
    while (batches.size() < nodes) {
      batches.add(new ArrayList<>());
    }
    var server = new ServerSocket(port, nodes, InetAddress.getLoopbackAddress());
    TruthClock clock = TruthClock.local(folder, () -> Tape.START_MICROS);
    standIn = new StandIn(server, plan, clock, name -> numberOf(name) + 1, this::note);
  }

  public String address() {
    return standIn.address();
  }

  private static int numberOf(String name) {
    return Integer.parseInt(name.substring(name.lastIndexOf('-') + 1));
  }

  private synchronized void note(String name, AgentMessage message, int bytes) {
    if (message instanceof AgentMessage.Batch batch) {
      List<byte[]> own = batches.get(numberOf(name));
      // One that is sent again is here already, and a hole shows when the tape is finished.
      if (BatchHeader.read(batch.bytes()).number() == own.size()) {
        own.add(batch.bytes());
      }
    } else if (message instanceof AgentMessage.Goodbye) {
      exited.add(name);
      notifyAll();
    }
  }

  /** Waits until every node has said goodbye, and writes the tape. */
  public synchronized Tape finish() throws IOException, InterruptedException {
    while (exited.size() < batches.size()) {
      wait();
    }
    for (int node = 0; node < batches.size(); node++) {
      List<byte[]> own = batches.get(node);
      if (own.isEmpty() || !BatchHeader.read(own.get(own.size() - 1)).last()) {
        throw new IOException("node " + node + " lost batches, or did not exit cleanly");
      }
      try (var track = new TrackWriter(folder, node, plan)) {
        track.idleUntil(BatchHeader.read(own.get(0)).since());
        for (byte[] batch : own) {
          track.add(batch, 0);
        }
      }
    }
    List<Long> messages = new MessageCounts(Truth.open(folder)).bySecond(List.of(0L));
    Tape tape = new Tape(folder, "tapped", batches.size(), rules, plan, messages);
    tape.writeLabel();
    return tape;
  }

  @Override
  public void close() throws IOException {
    standIn.close();
  }
}
