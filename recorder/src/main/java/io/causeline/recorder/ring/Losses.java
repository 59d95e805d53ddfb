package io.causeline.recorder.ring;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.causeline.recorder.base.Memory;
import io.causeline.wire.EventKind;
import io.causeline.wire.LossCause;
import io.causeline.wire.Notice;
import io.causeline.wire.Notice.Peer.Change;
import io.causeline.wire.Notice.Scope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a node has to own up to, in its {@link Segment}. Any thread raises a flag; the sender lowers
 * it when it ends a batch and declares a loss for that batch's whole time, so no thread has to
 * agree with it on a clock. Texts only explain a flag, so a race may garble one.
 */
public final class Losses {
  private static final int TEXT_WORDS = 128;
  private static final int GONE_MAX = 1024;

  /** This also loads the class before a thread with no stack left can need it. */
  private static final LossCause.Kind[] KINDS = LossCause.Kind.values();

  private static final int STEPS_DROPPED = Segment.LOSSES;
  private static final int EVENTS_DROPPED = Segment.LOSSES + 1;
  private static final int MISSED = Segment.LOSSES + 2;
  private static final int OTHER = Segment.LOSSES + 3;
  private static final int BLIND = Segment.LOSSES + 4;
  private static final int PEERS_CHANGED = Segment.LOSSES + 5;
  private static final int SOME_GONE = Segment.LOSSES + 6;

  /** The time to which {@link #OTHER} reaches back, or 0. */
  private static final int OTHER_SINCE = Segment.LOSSES + 8;

  /** A time by which the application had been killed, or 0. */
  private static final int KILLED = Segment.LOSSES + 10;

  /** The sender has lowered a flag, and has not yet saved the batch that says so. */
  private static final int LOWERED = Segment.LOSSES + 11;

  /** A count of the running callbacks that hold a reply which a rule names and no record has. */
  private static final int REPLIES_OWED = Segment.LOSSES + 12;

  /** What one of them counts for, if it owes the reply's send too. */
  private static final long WITH_ITS_SEND = 1L << Integer.SIZE;

  /** A count of the running handlers whose step is not written yet. */
  private static final int STEPS_OWED = Segment.LOSSES + 13;

  /** The ordinal of the {@link LossCause.Kind} of {@link #OTHER}. */
  private static final int OTHER_KIND = Segment.LOSSES + 15;

  private static final int OTHER_TEXT = Segment.LOSSES + 16;
  private static final int BLIND_TEXT = OTHER_TEXT + TEXT_WORDS;
  private static final int PEERS = BLIND_TEXT + TEXT_WORDS;

  /** Pairs of a time and a node. A thread claims the time, and then publishes the node. */
  private static final int GONE = PEERS + PeerSlots.WORDS;

  static final int WORDS = GONE + 2 * GONE_MAX - Segment.LOSSES;

  private final PeerSlots peers = new PeerSlots(PEERS);

  /** The sender's. A new node has told nothing, whatever an earlier one did. */
  private @Nullable ToldPeers toldPeers;

  private volatile @Nullable String blindness;
  private volatile Memory memory;

  /** For a recorder that has no segment yet. */
  public Losses() {
    this(Memory.onHeap(Segment.RING));
  }

  public Losses(Memory memory) {
    this.memory = memory;
  }

  /** Carries over what can happen before there is an actor system, and so before any peer. */
  public void moveTo(Memory shared) {
    Losses earlier = new Losses(memory);
    memory = shared;
    String lasting = blindness;
    if (lasting != null) {
      fromNowOn(lasting);
    }
    if (earlier.isRaised(OTHER)) {
      once(earlier.otherKind(), earlier.read(OTHER_TEXT));
    }
    if (earlier.isRaised(MISSED)) {
      missed();
    }
  }

  public void dropped(boolean watched) {
    raise(watched ? EVENTS_DROPPED : STEPS_DROPPED);
  }

  /** Something happened while the node was not recording. */
  public void missed() {
    raise(MISSED);
  }

  /** Reads first, so that threads which all drop at once do not fight over the flag's line. */
  private void raise(int flag) {
    if (!isRaised(flag)) {
      memory.setVolatile(flag, 1);
    }
  }

  private boolean isRaised(int flag) {
    return memory.getVolatile(flag) != 0;
  }

  public void once(LossCause.Kind kind, String reason) {
    try {
      if (!isRaised(OTHER)) {
        memory.setRelease(OTHER_KIND, kind.ordinal());
        write(OTHER_TEXT, reason);
      }
    } finally {
      raise(OTHER);
    }
  }

  /** For what turns out only later to have been lost. */
  public void since(long clock, LossCause.Kind kind, String reason) {
    long known;
    do {
      known = memory.getVolatile(OTHER_SINCE);
    } while ((known == 0 || clock < known) && !memory.compareAndSet(OTHER_SINCE, known, clock));
    once(kind, reason);
  }

  public void fromNowOn(String reason) {
    blindness = reason;
    write(BLIND_TEXT, reason);
    raise(BLIND);
  }

  public void unmonitoredPeer(String address, boolean present) {
    peers.note(memory, address, present ? Change.MET : Change.WENT);
    raise(PEERS_CHANGED);
  }

  public void lostSightOfPeer(String address) {
    peers.note(memory, address, Change.LEFT_BEHIND);
    raise(PEERS_CHANGED);
  }

  public void countOwedReplies(EventKind earliest, int change) {
    add(REPLIES_OWED, earliest == EventKind.SEND ? change * WITH_ITS_SEND : change);
  }

  public void countOwedSteps(int change) {
    add(STEPS_OWED, change);
  }

  public boolean owesReplies() {
    return isRaised(REPLIES_OWED);
  }

  private void add(int word, long change) {
    long count;
    do {
      count = memory.getVolatile(word);
    } while (!memory.compareAndSet(word, count, count + change));
  }

  /** With no room the word is dropped, which only leaves that node's gap open for longer. */
  public void peerGone(int node, long clock) {
    for (int at = GONE; at < GONE + 2 * GONE_MAX && memory.getVolatile(at + 1) != node; at += 2) {
      if (memory.compareAndSet(at, 0, clock)) {
        memory.setVolatile(at + 1, node);
        raise(SOME_GONE);
        return;
      }
    }
  }

  private void write(int at, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    write(memory, at, Arrays.copyOf(bytes, Math.min(bytes.length, (TEXT_WORDS - 1) * Long.BYTES)));
  }

  static void write(Memory memory, int at, byte[] text) {
    Payload words = new Payload();
    words.putBytes(text);
    for (int word = words.at - 1; word >= 0; word--) {
      memory.setRelease(at + word, words.words[word]);
    }
  }

  // The rest is the sender's.

  private String read(int at) {
    return read(memory, at, TEXT_WORDS);
  }

  static String read(Memory memory, int at, int length) {
    Payload words = new Payload();
    for (int word = 0; word < length; word++) {
      words.putWord(memory.getVolatile(at + word));
    }
    words.at = 0;
    return new String(words.takeBytes(), UTF_8);
  }

  private LossCause.Kind otherKind() {
    return KINDS[(int) memory.getVolatile(OTHER_KIND)];
  }

  private boolean lower(int flag) {
    if (!isRaised(flag)) {
      return false;
    }
    raise(LOWERED);
    return memory.compareAndSet(flag, 1, 0);
  }

  /** Says that all that was taken is in a batch which outlives the sender. */
  public void noteDeclared() {
    if (isRaised(LOWERED)) {
      memory.setVolatile(LOWERED, 0);
    }
  }

  /** Whether something was lost that neither a batch nor the next {@link #take} tells of. */
  public boolean areUndeclared() {
    return isRaised(LOWERED) || isRaised(MISSED);
  }

  /** Up to this time, each batch owns up to what a killed JVM may have owed. */
  public void killed(long by) {
    memory.setVolatile(KILLED, by);
  }

  /** Tells news of peers with no agent once more, after its batches were dropped. */
  public void repeat(List<Notice.Peer> dropped) {
    Objects.requireNonNull(toldPeers).repeat(dropped);
  }

  /** Whether anything was missed since the last call. */
  public boolean takeMissed() {
    return lower(MISSED);
  }

  /** Lowers the flags. The clock is read after that, so each loss ends after its last event. */
  public List<Notice> take(long from, LongSupplier clock) {
    boolean steps = lower(STEPS_DROPPED);
    boolean events = lower(EVENTS_DROPPED);
    boolean other = lower(OTHER);
    boolean blind = isRaised(BLIND);
    if (lower(PEERS_CHANGED) || toldPeers == null) {
      toldPeers = toldPeers == null ? new ToldPeers() : toldPeers;
      toldPeers.update(peers.take(memory, from), Math.max(from, clock.getAsLong()));
    }
    long to = Math.max(from, clock.getAsLong());

    List<Notice> notices = new ArrayList<>();
    if (events || steps) {
      Scope scope = events ? Scope.ALL : Scope.STEPS;
      notices.add(new Notice.Loss(from, to, scope, LossCause.RING_FULL));
    }
    if (other) {
      LossCause cause = LossCause.of(otherKind(), read(OTHER_TEXT));
      notices.add(new Notice.Loss(takeSince(from), to, Scope.ALL, cause));
    }
    if (blind) {
      LossCause cause = LossCause.of(LossCause.Kind.CANNOT_RECORD, read(BLIND_TEXT));
      notices.add(new Notice.Loss(from, to, Scope.ALL, cause));
    }
    long killedBy = memory.getVolatile(KILLED);
    if (killedBy != 0 && killedBy >= from) {
      Scope owed = isRaised(STEPS_OWED) ? Scope.OWED : Scope.OWED_EVENTS;
      Scope scope = memory.getVolatile(REPLIES_OWED) >= WITH_ITS_SEND ? Scope.ALL : owed;
      notices.add(new Notice.Loss(from, killedBy, scope, LossCause.KILLED));
      if (scope == owed && owesReplies()) {
        notices.add(new Notice.Loss(from, killedBy, Scope.OWED_RECEIVES, LossCause.KILLED));
      }
    }
    toldPeers.tell(from, to, notices);
    notices.addAll(takeGone());
    return notices;
  }

  private long takeSince(long latest) {
    long since;
    do {
      since = memory.getVolatile(OTHER_SINCE);
    } while (!memory.compareAndSet(OTHER_SINCE, since, 0));
    return since == 0 ? latest : Math.min(since, latest);
  }

  public List<Notice> takeGone() {
    List<Notice> notices = new ArrayList<>();
    for (int at = lower(SOME_GONE) ? GONE : Segment.RING; at < Segment.RING; at += 2) {
      int node = (int) memory.getVolatile(at + 1);
      if (node != 0) {
        notices.add(new Notice.Gone(node, memory.getVolatile(at)));
        memory.setVolatile(at + 1, 0);
        memory.setVolatile(at, 0);
      }
    }
    return notices;
  }
}
