package io.causeline.monitor;

import io.causeline.api.Status;
import io.causeline.engine.host.HeapPool;
import io.causeline.engine.host.Phase;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.View;
import io.causeline.ledger.security.RenewedCredentials;
import io.causeline.monitor.net.AgentConnection;
import io.causeline.monitor.net.MonitorAddress;
import io.causeline.monitor.net.PeerNetwork;
import io.causeline.monitor.net.SendTiming;
import io.causeline.monitor.net.Sockets;
import io.causeline.monitor.peer.ClusterClock;
import io.causeline.monitor.peer.Counters;
import io.causeline.monitor.peer.PeerLinks;
import io.causeline.monitor.peer.Peers;
import io.causeline.monitor.peer.Surroundings;
import io.causeline.monitor.peer.Topic;
import io.causeline.monitor.runaway.Gauges;
import io.causeline.monitor.store.PieceStore;
import io.causeline.monitor.story.Stories;
import io.causeline.monitor.study.Studies;
import io.causeline.report.Story;
import io.causeline.report.StoryQuery;
import io.causeline.report.study.Study;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A monitor's {@link Stages} with their threads, sockets and files. They belong to one lineage of
 * the ledger, and are replaced whole when a recovery begins another.
 */
final class RunningStages implements AutoCloseable {
  private static final int SEGMENT_BYTES = 8 << 20;

  /** In a burst the heap grows about this many times as much as the state. */
  private static final int HEAP_PER_STATE = 16;

  /** The same for the log's memory. */
  private static final int HEAP_PER_LOG = 4;

  /** A monitor with this much load has no time to take memory ahead of a burst. */
  private static final int BUSY_PERCENT = 60;

  private final MonitorConfig config;
  private final MemoryPlan memory;
  private final HeapPool pool;
  private final Counters counters;
  private final Workers workers;
  private final ArrayDeque<AutoCloseable> opened = new ArrayDeque<>();
  private final Stages stages;
  private final StatusPage statusPage;
  private final Stories stories;
  private final Studies studies;
  private final AtomicLongArray bytesSent = new AtomicLongArray(Topic.values().length);
  private Runnable leave = () -> {};

  RunningStages(
      MonitorConfig config,
      MemoryPlan memory,
      @Nullable RenewedCredentials tls,
      Ledger ledger,
      ClusterClock clock,
      LongSupplier wallClock,
      Counters counters)
      throws IOException {
    this.config = config;
    this.memory = memory;
    pool = memory.newPool();
    this.counters = counters;
    workers = new Workers(counters);
    try {
      Sockets sockets =
          keep(new Sockets(tls, Sockets.defaultThreads(), workers.pool("handshakes", 1), counters));
      Peers peers =
          new Peers(
              config.self().toString(),
              config.members().stream().map(MonitorAddress::toString).toList(),
              RealMachine::monotonicMicros);
      PeerNetwork network =
          new PeerNetwork(
              sockets,
              peers.self(),
              Topic.PROTOCOL_VERSION,
              workers.pool("names", 2),
              pool.share(HeapPool.Use.FRAMES_FOR_PEERS, memory.frameBytes()),
              counters);
      PeerLinks links = links(network);
      var around =
          new Surroundings(RealMachine::monotonicMicros, clock, ledger, peers, links, counters);
      var figures = new Figures(config.dir(), tls, sockets);
      var machine =
          keep(
              new RealMachine(
                  config,
                  memory,
                  workers,
                  sockets,
                  wallClock,
                  ledger::roomWanted,
                  figures,
                  counters));
      Stages stages = new Stages(around, machine, limits());

      stories =
          keep(
              stages.tellStories(
                  workers.pool("stories", Stories.TELLERS), workers.pool("story-reader", 1)));
      var means =
          new Studies.Means(
              stages.heap,
              memory.studyBytes(),
              config.dir(),
              Math.min(config.stateBytes(), memory.heapBytes()) / 2,
              config.threads(),
              workers.sparePool("studies"));
      studies = new Studies(stages.around, stories, means);
      String host = config.bindHost();
      sockets.refuseAgents(ledger::isRevoked);
      AgentConnection.listen(sockets, host, config.self().agentPort(), stages.intake());
      network.listen(host, config.self().peerPort(), receiver(stages));
      sockets.repeat(
          Exchange.TICK_MICROS,
          () -> {
            network.follow(peers.members(), peer -> peers.live(peer) != null, peers::refused);
            stages.tick();
            sockets.readInRounds(stages.mayReadInRounds(), clock.now());
          });
      Runnable stopListening = ledger.onChange(view -> stages.ledgerChanged());
      opened.push(stopListening::run);
      opened.push(ledger.onChange(this::notePhases)::run);
      leave = stages.runaways::leave;
      Gauges gauges = Gauges.ofThisProcess(stages.heap);
      workers.loop("lookout").start(() -> stages.lookout.look(gauges));
      stages.start();
      reserveForBursts(stages, machine);

      this.stages = stages;
      statusPage = new StatusPage(stages, network, tls);
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  boolean areSuperseded() {
    return stages.areSuperseded();
  }

  long listeningSince() {
    return stages.listeningSince();
  }

  Story story(StoryQuery query, @Nullable String job) {
    return stories.tell(query, job);
  }

  Record study(Study study, @Nullable String job) {
    return studies.answer(study, job);
  }

  ShownOverdue overdue(View view) {
    return stages.overdue(view);
  }

  Status status() {
    return statusPage.status();
  }

  /** The ends of phases from this number on, and what has been spent so far. */
  String phases(long from) {
    long now = stages.around.clock().now();
    var out = new StringBuilder("now " + now + "\nmessages " + stages.messages() + "\n");
    SpentTime.write(out);
    workers.writeTurns(out);
    for (Topic topic : Topic.values()) {
      out.append("sent " + topic + " " + bytesSent.get(topic.ordinal()) + "\n");
    }
    counters.phases().write(from, now, out);
    return out.toString();
  }

  private void notePhases(View view) {
    counters.phases().note(Phase.LEDGER_PASSED, 0, view.rosterTime());
    counters.phases().note(Phase.COVERED, 0, view.overallCheckedThrough());
  }

  @Override
  public void close() {
    leave.run();
    workers.stopLoops();
    Monitor.closeAll(opened, counters);
    workers.close();
  }

  private void reserveForBursts(Stages running, RealMachine machine) {
    BurstReserve.Memory all =
        (fromHeapBytes, toHeapBytes) -> {
          running.store.reserve(toHeapBytes / HEAP_PER_LOG);
          machine.reserveState(toHeapBytes / HEAP_PER_STATE);
          HeapPages heap = HeapPages.ofThisProcess();
          if (heap != null) {
            heap.touch(fromHeapBytes, toHeapBytes);
          }
        };
    var reserve =
        new BurstReserve(
            memory.reservedHeapBytesMax(),
            running::messages,
            () ->
                !Surroundings.isLate(running.around.ledger().view())
                    && running.standing().load().percent() < BUSY_PERCENT
                    && memory.machineHasRoom(),
            all,
            machine.monotonic());
    workers.loop("reserve").start(() -> reserve.tick(machine.monotonic()));
  }

  private Stages.Limits limits() {
    long inMemory = Math.min(memory.batchLogBytes(), config.logBytes());
    return new Stages.Limits(
        new PieceStore.Limits(
            SEGMENT_BYTES,
            Math.max(2L * SEGMENT_BYTES, inMemory),
            config.logBytes(),
            memory.pieces(),
            config.logAge().toMillis() * 1_000,
            config.archiveBytesForBacklog()),
        memory.bufferBytes(),
        pool);
  }

  private static PeerNetwork.Receiver receiver(Stages stages) {
    return new PeerNetwork.Receiver() {
      @Override
      public void received(String peer, int type, byte[] body) {
        stages.received(peer, Topic.of(type), body);
      }

      @Override
      public boolean takeAtOnce(String peer, int type, byte[] body) {
        return stages.takeAtOnce(peer, Topic.of(type), body);
      }
    };
  }

  private PeerLinks links(PeerNetwork network) {
    return new PeerLinks() {
      @Override
      public void send(String peer, Topic topic, byte[] body) {
        bytesSent.addAndGet(topic.ordinal(), body.length);
        network.send(peer, topic.type(), body, timing(topic));
      }

      @Override
      public boolean isBackedUp(String peer) {
        return network.isBackedUp(peer);
      }
    };
  }

  private static SendTiming timing(Topic topic) {
    return switch (topic) {
      case HEARTBEAT, PIECES_HELD, WARNINGS, TIME_ASKED, TIME_TOLD -> SendTiming.AHEAD;
      case PIECE, FETCHED_PIECE -> SendTiming.GATHERED;
      case FETCH_ANSWERED, CHAIN_PART, FOR_ARCHIVE -> SendTiming.AT_ONCE;
      case FETCH, CHAIN_PART_WANTED, FOR_SLICE_OWNER, FOR_KEY_OWNER, STORY -> SendTiming.PROMPT;
    };
  }

  private <T extends AutoCloseable> T keep(T resource) {
    opened.push(resource);
    return resource;
  }
}
