package io.causeline.engine.slice.stored;

import io.causeline.engine.archive.Archive;
import io.causeline.engine.archive.MemoryFiles;
import io.causeline.engine.archive.SliceKeys;
import io.causeline.engine.archive.Stored;
import io.causeline.engine.host.ArchiveFiles;
import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.Owners;
import io.causeline.engine.host.Post;
import io.causeline.engine.host.RuleEdition;
import io.causeline.engine.host.Situation;
import io.causeline.engine.pieces.PieceIndex;
import io.causeline.engine.protocol.Letters;
import io.causeline.engine.protocol.Messages;
import io.causeline.engine.slice.link.Unstored;
import io.causeline.report.ForgottenNodes;
import io.causeline.report.OpenSince;
import io.causeline.report.coverage.Reviews;
import io.causeline.wire.ByteReader;
import io.causeline.wire.Slices;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The archives of some monitors, which get one slice after another and talk to each other. */
final class ArchiveCluster implements Owners {
  static final long FIRST = 1_000_000;

  final EngineConfig config = new EngineConfig(64 << 20);
  final Map<String, Monitor> running = new TreeMap<>();
  final Set<String> members = new HashSet<>();
  long present = FIRST;
  boolean expectsOneBack;
  long lagMicros;
  private long closedMicros;

  /** The nodes of which new slices lack a piece. */
  IntList lacking = IntList.of();

  static final class Disk implements ArchiveFiles {
    private final MemoryFiles files = new MemoryFiles();

    /** What other programs leave to the archive. */
    long capacity = 1L << 40;

    /** A disk that is short by less than this is still written to. */
    long margin;

    boolean fails;
    long ledgerWants;

    @Override
    public Room room() {
      return new Room(ledgerWants > 0 ? 0 : capacity - bytes(), capacity + margin > 0);
    }

    @Override
    public long owedBytes() {
      return ledgerWants == 0 ? 0 : ledgerWants - (capacity - bytes());
    }

    long bytes() {
      return list().values().stream().mapToLong(size -> size).sum();
    }

    @Override
    public Map<String, Long> list() {
      return files.list();
    }

    @Override
    public void append(String name, byte[] bytes, int length) throws IOException {
      if (fails) {
        throw new IOException("Input/output error");
      }
      files.append(name, bytes, length);
    }

    @Override
    public void read(String name, long offset, byte[] into, int length) throws IOException {
      files.read(name, offset, into, length);
    }

    @Override
    public void delete(String name) {
      files.delete(name);
    }

    byte[] content(String name) throws IOException {
      byte[] content = new byte[Math.toIntExact(list().getOrDefault(name, 0L))];
      read(name, 0, content, content.length);
      return content;
    }
  }

  final class Monitor implements Post {
    final String name;
    final Disk disk;
    final ArchiveKeeper old;
    int answers;

    /** Not null while it has no ledger. */
    @Nullable ClosedArchive closed;

    final Queue<Map.Entry<String, ByteReader>> forClosed = new ArrayDeque<>();

    Monitor(String name, Disk disk) {
      this.name = name;
      this.disk = disk;
      old = new ArchiveKeeper(config, new PieceIndex(), () -> disk, this, () -> {}, problem -> {});
    }

    @Override
    public void toSliceOwner(String monitor, byte[] message) {
      Monitor to = running.get(monitor);
      if (to != null) {
        ByteReader in = new ByteReader(message);
        if (in.oneOf(Messages.Part.values()) == Messages.Part.FOR_ARCHIVE) {
          to.old.store(Unstored.read(in), List.of());
        } else if (to.closed != null) {
          to.forClosed.add(Map.entry(name, in));
        } else {
          to.old.repair(name, in);
        }
      }
    }

    @Override
    public void toKeyOwner(String monitor, byte[] message) {
      answers++;
    }
  }

  ArchiveCluster(int monitors, int copies, long archiveBytes) {
    config.slicesMove = true;
    config.archiveCopies = copies;
    config.archiveBytes = archiveBytes;
    for (int number = 0; number < monitors; number++) {
      start(number, new Disk());
    }
  }

  void start(int number, Disk disk) {
    members.add("m" + number);
    running.put("m" + number, new Monitor("m" + number, disk));
  }

  /** Restarts a monitor, which then finds no ledger. */
  void close(int number) throws IOException {
    start(number, get(number).disk);
    get(number).closed = new ClosedArchive(config, get(number).disk, get(number));
  }

  /** No new slice comes meanwhile. */
  void passWithClosedArchives(int seconds) throws IOException {
    for (int turn = 0; turn < 10 * seconds; turn++) {
      closedMicros += Slices.MICROS;
      for (Monitor monitor : running.values()) {
        ClosedArchive closed = monitor.closed;
        if (closed == null) {
          monitor.old.advance(
              situationAt(Slices.lastMicro(present) + closedMicros), Long.MAX_VALUE, new Letters());
          monitor.old.tick();
          continue;
        }
        closed.tick(closedMicros, members.stream().sorted().toList());
        for (var mail = monitor.forClosed.poll(); mail != null; mail = monitor.forClosed.poll()) {
          closed.take(mail.getKey(), mail.getValue());
        }
      }
    }
  }

  Monitor get(int number) {
    return Objects.requireNonNull(running.get("m" + number));
  }

  /** Asks for so many seconds at most, and returns whether the monitor has left. */
  boolean remove(int number, int seconds) {
    for (int turn = 0; turn < 10 * seconds; turn++) {
      if (get(0).old.canSpare("m" + number)) {
        running.remove("m" + number);
        return members.remove("m" + number);
      }
      passSlice();
    }
    return false;
  }

  void pass(int seconds) {
    for (int turn = 0; turn < 10 * seconds; turn++) {
      passSlice();
    }
  }

  private Situation situationAt(long now) {
    return new Situation(
        now,
        now,
        // An archive asks only whether there is any node.
        Collections.nCopies(1, null),
        ForgottenNodes.NONE,
        List.of(),
        RuleEdition.NONE,
        List.of(now - lagMicros),
        0,
        OpenSince.UNKNOWN,
        Reviews.NONE,
        Map.of(),
        Set.of(),
        Map.of(),
        this);
  }

  private void passSlice() {
    Situation situation = situationAt(Slices.lastMicro(present));
    running.values().forEach(it -> it.old.advance(situation, Long.MAX_VALUE, new Letters()));
    List<Monitor> holders = holders(present).stream().map(running::get).toList();
    holders.stream()
        .limit(1L + holders.get(0).old.backupsWanted())
        .forEach(holder -> store(holder, present, lacking));
    running.values().forEach(it -> it.old.tick());
    present++;
  }

  static void store(Monitor monitor, long slice, IntList lacking, String... backups) {
    var head = new Stored.Head(slice, slice, 0, lacking, true);
    monitor.old.store(
        new Unstored(head, new long[0], new byte[0], SliceKeys.of(new long[] {slice}, 1)),
        List.of(backups));
  }

  /** For each of {@code first..last}, on how many monitors it can be found and read whole. */
  List<Integer> copies(long first, long last) {
    Map<Long, Integer> counts = new HashMap<>();
    for (Monitor monitor : running.values()) {
      var usable = monitor.old.whenIdle(archive -> usable(archive, first, last));
      monitor.old.tick();
      Objects.requireNonNull(usable.join()).forEach(slice -> counts.merge(slice, 1, Integer::sum));
    }
    return LongStream.rangeClosed(first, last).mapToObj(it -> counts.getOrDefault(it, 0)).toList();
  }

  /** A question reads every copy that an archive lists, so one that fails spoils the slice. */
  private static Set<Long> usable(Archive archive, long first, long last) {
    Set<Long> usable = new HashSet<>();
    Set<Long> spoilt = new HashSet<>();
    for (Stored stored : archive.overlapping(first, last)) {
      long slice = stored.head().slice();
      try {
        archive.find(slice, slice, slice, new ArrayList<>());
        archive.read(stored, 0, archive.contentBytes(stored));
        if (stored.head().lacking().isEmpty()) {
          usable.add(slice);
        }
      } catch (IOException | UncheckedIOException unreadable) {
        spoilt.add(slice);
      }
    }
    usable.removeAll(spoilt);
    return usable;
  }

  @Override
  public String ofSlice(long slice) {
    return live().get((int) (slice % running.size()));
  }

  @Override
  public String ofPartition(int partition) {
    return ofSlice(partition);
  }

  @Override
  public boolean isLive(String monitor) {
    return running.containsKey(monitor);
  }

  @Override
  public boolean keepsCopies(String monitor) {
    return members.contains(monitor);
  }

  @Override
  public boolean awaitsCopies() {
    return expectsOneBack;
  }

  @Override
  public List<String> live() {
    return List.copyOf(running.keySet());
  }

  @Override
  public List<String> backups(long slice) {
    return List.of();
  }
}
