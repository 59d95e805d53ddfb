package io.causeline.engine.slice.stored;

import io.causeline.engine.archive.Archive;
import io.causeline.engine.host.ArchiveFiles;
import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.HeapPool;
import io.causeline.engine.host.Post;
import io.causeline.engine.host.Situation;
import io.causeline.engine.host.Timing;
import io.causeline.engine.host.WorkGuard;
import io.causeline.engine.pieces.PieceIndex;
import io.causeline.engine.protocol.Holdings;
import io.causeline.engine.protocol.Letters;
import io.causeline.engine.protocol.Question;
import io.causeline.engine.protocol.Reply;
import io.causeline.engine.slice.SliceOwner;
import io.causeline.engine.slice.link.Unstored;
import io.causeline.engine.slice.stored.SliceQueue.Queued;
import io.causeline.wire.ByteReader;
import io.causeline.wire.Keys;
import io.causeline.wire.Slices;
import java.io.IOException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Stores the slices that a {@link SliceOwner} has linked, and answers the questions about old time.
 * It takes turns on a thread of its own, so a slow disk delays no recent slice. What it has no time
 * for, it does not store or does not answer, and askers take either for a loss.
 */
public final class ArchiveKeeper {
  /** The asker waits a little longer than this. */
  private static final long REFUSED_AFTER = Timing.ARCHIVE_AWAITED - Timing.RETRY;

  private static final int REPAIRS_QUEUED_MAX = 128;

  private record Ticket(String by, long number) {}

  private record Asked(Question question, @Nullable Holdings searched, long at) {}

  private record Opened(
      Archive archive,
      SliceLayout layout,
      ArchiveAnswerer answerer,
      ArchiveRoom room,
      DamageSearch damageSearch,
      ArchiveRepair repair) {}

  /** A short piece of work on the archive, for another thread. */
  interface Task<T> {
    T run(Archive archive) throws IOException;
  }

  private final EngineConfig config;
  private final Supplier<ArchiveFiles> files;
  private final Post post;
  private final Runnable wake;
  private final Consumer<String> warn;
  private final PieceIndex pieces;
  private final SliceQueue unstored;
  private final Map<Ticket, Asked> questions = new LinkedHashMap<>();

  /** A message that finds no room here is asked for again. */
  private final Queue<Map.Entry<String, ByteReader>> repairs =
      new ArrayBlockingQueue<>(REPAIRS_QUEUED_MAX);

  /** Each is given the archive, or null if that cannot be opened. */
  private final Queue<Consumer<@Nullable Archive>> tasks = new ConcurrentLinkedQueue<>();

  /** The same, for tasks that checking of the present waits for. */
  private final Queue<Consumer<@Nullable Archive>> urgentTasks = new ConcurrentLinkedQueue<>();

  private final SliceQueue unsent;
  private final HeapPool.Share index;
  private final Departures departures = new Departures();

  /** Up to this age, a slice is searched without the archive. */
  private long searchedMicros;

  private volatile @Nullable Situation situation;
  private @Nullable Opened opened;
  private volatile long now;
  private volatile long bytes;
  private volatile Archive.Turnover turnover = new Archive.Turnover(0, 0);
  private volatile long lentBytes;
  private volatile long backlogBytes;
  private volatile long firstSlice;
  private volatile boolean hasItsShare;
  private volatile boolean isStopped;

  /**
   * @param files is asked once the slices' owner has taken a turn
   * @param wake is run, on any thread, when a turn is due
   * @param warn is told what went wrong with the disk
   */
  public ArchiveKeeper(
      EngineConfig config,
      PieceIndex pieces,
      Supplier<ArchiveFiles> files,
      Post post,
      Runnable wake,
      Consumer<String> warn) {
    this.config = config;
    this.pieces = pieces;
    this.files = files;
    this.post = post;
    this.wake = wake;
    this.warn = warn;
    unstored =
        new SliceQueue(
            pieces, config.heap.share(HeapPool.Use.SLICES_TO_ARCHIVE, config.sliceBytes / 8));
    unsent =
        new SliceQueue(
            pieces, config.heap.share(HeapPool.Use.SLICES_TO_COPY, config.sliceBytes / 8));
    index = config.heap.share(HeapPool.Use.ARCHIVE_INDEX, config.sliceBytes / 4);
  }

  /** Any thread may ask. */
  public Archive.Turnover turnover() {
    return turnover;
  }

  /** What it takes on disk. Any thread may ask. */
  public long bytes() {
    return bytes;
  }

  /**
   * Leaves so much of its size to the log's backlog. Any thread may call it.
   *
   * @param backlog all that the log has of unchecked time
   */
  public void lend(long toLog, long backlog) {
    lentBytes = toLog;
    backlogBytes = backlog;
  }

  /** Whether it has fetched the old slices that have too few copies. Any thread may ask. */
  public boolean hasItsShare() {
    return hasItsShare;
  }

  /** Whether its disk is too short for new slices, or fails. Any thread may ask. */
  public boolean isStopped() {
    return isStopped;
  }

  /** How many archives should hold each slice. */
  public int copies() {
    return config.archiveCopies;
  }

  /**
   * Whether the other archives have all their copies without a monitor's. While it is asked again
   * and again, they make those copies. Any thread may ask.
   */
  public boolean canSpare(String monitor) {
    wake.run();
    return departures.allows(monitor, now);
  }

  /** How far back its slices go. Any thread may ask. */
  public long reachMicros() {
    return firstSlice == 0 ? 0 : Math.max(0, now - Slices.firstMicro(firstSlice));
  }

  /** How many other monitors are to store a slice that this one has linked. */
  public int backupsWanted() {
    return config.archiveCopies - (departures.leavesItself(now) ? 0 : 1);
  }

  /** A question that comes after this finds the slice, if it is stored at all. */
  public void store(Unstored slice, List<String> backups) {
    var next = new Queued(slice, backups, now);
    unstored.add(next);
    if (!backups.isEmpty()) {
      unsent.add(next);
    }
    wake.run();
  }

  public synchronized void ask(String by, ByteReader in, long at) {
    Ticket ticket = new Ticket(by, in.varint());
    Question question = Question.read(in);
    Holdings searched = in.int8() == 0 ? null : new Holdings().read(in);
    questions.putIfAbsent(ticket, new Asked(question, searched, at));
    wake.run();
  }

  /** Runs a task in a turn that has no question to answer. It gives null if the disk fails. */
  <T> CompletableFuture<@Nullable T> whenIdle(Task<T> task) {
    return post(task, tasks);
  }

  /** Runs it before the next slice is written, so it must also look at the waiting ones. */
  <T> CompletableFuture<@Nullable T> beforeWriting(Task<T> task) {
    return post(task, urgentTasks);
  }

  List<Unstored> waitingSlices() {
    return unstored.all();
  }

  private <T> CompletableFuture<@Nullable T> post(
      Task<T> task, Queue<Consumer<@Nullable Archive>> queue) {
    CompletableFuture<@Nullable T> result = new CompletableFuture<>();
    queue.add(
        archive -> {
          try {
            result.complete(archive == null ? null : task.run(archive));
          } catch (IOException failure) {
            warn.accept("cannot read old slices: " + failure);
            result.complete(null);
          } catch (RuntimeException bug) {
            result.completeExceptionally(bug);
          }
        });
    wake.run();
    return result;
  }

  /** It takes the rest of the message. */
  public void repair(String from, ByteReader in) {
    if (repairs.offer(
        Map.entry(from, new ByteReader(in.bytes()).reset(in.bytes(), in.position())))) {
      wake.run();
    }
    in.skip(in.remaining());
  }

  /**
   * Notes the time, and refuses the questions that have waited too long.
   *
   * @param retentionMicros how long the log keeps a piece
   */
  public synchronized void advance(Situation present, long retentionMicros, Letters letters) {
    searchedMicros = Math.min(config.searchMicros, retentionMicros);
    long time = present.now();
    now = time;
    situation = present;
    for (var all = questions.entrySet().iterator(); all.hasNext(); ) {
      var oldest = all.next();
      if (time - oldest.getValue().at < REFUSED_AFTER) {
        return;
      }
      letters.reply(oldest.getKey().by, oldest.getKey().number, new Reply());
      all.remove();
    }
  }

  /** Whether it knows the cluster, without which its turns do nothing. Any thread may ask. */
  public boolean hasStarted() {
    return situation != null;
  }

  /** Takes one turn, and returns whether another is due at once. One thread calls it. */
  public boolean tick() {
    Situation known = situation;
    if (known == null) {
      return false;
    }
    sendToBackups();
    Map.Entry<Ticket, Asked> question;
    int slices;
    synchronized (this) {
      question = questions.entrySet().stream().findFirst().orElse(null);
      question = question == null ? null : Map.entry(question.getKey(), question.getValue());
      slices = unstored.size();
    }
    Opened open = opened;
    // If this turn fails with a bug, the next begins from what is on the disk.
    opened = null;
    try {
      open = open != null ? open : open();
      if (storeSome(open, slices)) {
        maintain(open, known);
      }
    } catch (IOException failure) {
      isStopped = true;
      noteFailure(open, failure);
    }
    runUrgentTasks(open);
    if (question != null) {
      answer(open, question.getKey(), question.getValue());
    } else if (!tasks.isEmpty()) {
      tasks.remove().accept(open == null ? null : open.archive);
    }
    opened = open;
    return question != null || !tasks.isEmpty();
  }

  /** Returns false if spare copies are left to wait. */
  private boolean storeSome(Opened open, int slices) throws IOException {
    open.room.lend(lentBytes, config.archiveBytes, backlogBytes);
    // Slices that find no room wait for it, as far as the queue holds them.
    for (boolean writes = true; open.room.make(now) && writes && slices > 0; slices--) {
      sendToBackups();
      runUrgentTasks(open);
      if (sparesMayWait() && !unstored.bringOwnForward()) {
        return false;
      }
      writes = storeNext(open);
    }
    return true;
  }

  private void maintain(Opened open, Situation known) throws IOException {
    for (var message = repairs.poll(); message != null; message = repairs.poll()) {
      open.repair.take(message.getKey(), message.getValue());
    }
    open.archive.dropBefore(Slices.of(now - config.archiveMicros));
    if (config.slicesMove) {
      open.damageSearch.tick(known);
    }
    open.repair.tick(known);
    hasItsShare = open.repair.hasItsShare() || known.roster().isEmpty();
    bytes = open.archive.bytes();
    turnover = open.archive.turnover();
    index.hold(open.archive.heapBytes());
    firstSlice = open.archive.firstSlice();
    isStopped = !open.room.keepsNewSlices();
  }

  private void runUrgentTasks(@Nullable Opened open) {
    for (int left = urgentTasks.size(); left > 0; left--) {
      urgentTasks.remove().accept(open == null ? null : open.archive);
    }
  }

  /**
   * In a burst that makes checking late, the processor and the disk are left to that. No search
   * needs these slices yet, and the log has their pieces. Counting copies waits with them. The
   * owner's copy never waits, or restarts alone could lose a slice. After the burst, the same rule
   * stops them whenever their writes make the ledger late. See
   * journal/decisions/the-burst-and-the-disk.md.
   */
  private synchronized boolean sparesMayWait() {
    Situation known = situation;
    Queued oldest = unstored.peek();
    return config.timeIsReal
        && known != null
        && oldest != null
        && oldest.slice().records() >= config.recordsOfABurst
        && now - Collections.min(known.checkedThrough()) > Timing.GIVING_WAY
        && now - Slices.firstMicro(oldest.slice().head().slice()) < searchedMicros * 2 / 3
        && unstored.heapBytes() < config.sliceBytes / 10
        && questions.values().stream().allMatch(asked -> asked.searched == null)
        && tasks.isEmpty();
  }

  /** A backup whose link is full is tried again. It would otherwise fetch the whole slice later. */
  private void sendToBackups() {
    for (int left = unsent.size(); left > 0; left--) {
      Queued next = unsent.poll();
      if (next == null) {
        return;
      }
      List<String> later = next.backups().stream().filter(post::isBackedUp).toList();
      if (later.size() < next.backups().size()) {
        byte[] copy = next.slice().message();
        next.backups().stream()
            .filter(backup -> !later.contains(backup))
            .forEach(backup -> post.toSliceOwner(backup, copy));
      }
      if (!later.isEmpty() && now - next.at() < Timing.PROMISE) {
        unsent.add(new Queued(next.slice(), later, next.at()));
      }
    }
  }

  private Opened open() throws IOException {
    ArchiveFiles disk = files.get();
    Archive archive = new Archive(disk, config.archiveBytes, config.sliceBytes / 4);
    ArchiveRoom room = new ArchiveRoom(archive, disk);
    return new Opened(
        archive,
        new SliceLayout(),
        new ArchiveAnswerer(archive, config.sliceBytes / 16),
        room,
        new DamageSearch(archive, warn),
        new ArchiveRepair(archive, room, unstored, departures, config, post));
  }

  /** Returns false if the disk has failed. The slice then waits again. */
  private boolean storeNext(Opened open) {
    Queued next = unstored.poll();
    if (next == null) {
      return true;
    }
    Unstored slice = next.slice();
    List<byte[]> batches = slice.batchesIn(pieces);
    try {
      if (batches != null) {
        open.archive.add(
            slice.head(), slice.keys(), open.layout.content(batches, slice.directory()));
        open.room.noteWrite();
      } else if (now - next.at() < Timing.NODE_SILENT) {
        // A backup can hear of a slice before it has all the pieces.
        unstored.add(next);
      }
      return true;
    } catch (IOException failure) {
      unstored.add(next);
      noteFailure(open, failure);
      return false;
    }
  }

  private void noteFailure(@Nullable Opened open, IOException failure) {
    warn.accept("cannot keep old slices on disk: " + failure);
    if (open != null) {
      open.room.noteFailure(now);
    }
  }

  private void answer(@Nullable Opened open, Ticket ticket, Asked asked) {
    Reply reply = new Reply(config.chainBytesMax);
    long subject = LongStream.of(asked.question.subjects()).reduce(0, Keys::combine);
    WorkGuard.Hand hand = config.guard.hand();
    hand.begin(WorkGuard.Kind.ARCHIVE_SEARCH, subject, Slices.of(now));
    try {
      if (open != null && !config.guard.isGivenUp(WorkGuard.Kind.ARCHIVE_SEARCH, subject)) {
        open.answerer.answer(asked.question, asked.searched, reply);
      }
    } catch (IOException failure) {
      warn.accept("cannot read old slices: " + failure);
    } finally {
      // A search that throws costs only its own answer.
      hand.end(false);
      synchronized (this) {
        questions.remove(ticket);
      }
    }
    Letters letters = new Letters();
    letters.reply(ticket.by, ticket.number, reply);
    letters.send(post::toKeyOwner);
  }
}
