package io.causeline.recorder;

import io.causeline.recorder.jit.DontInline;
import io.causeline.recorder.jit.ForceInline;
import io.causeline.recorder.ring.Payload;
import io.causeline.wire.Role;
import io.causeline.wire.Stamp;
import io.causeline.wire.Values;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What is kept for one incarnation of an actor, and collected with it. It belongs to one recorder.
 * The actor runtime's own hand-over between threads is what publishes its fields.
 */
public class ActorState {
  private static final VarHandle FIRST = firstHandle();
  private static final int SEQ_BITS = 40;
  private static final long[] NO_WORDS = {};

  /** For {@link #hear}: the record brings nothing from outside, or may bring anything. */
  static final long HEARD_NOTHING = 0;

  static final long HEARD_NOW = Long.MAX_VALUE;

  /** With quicker hops than this, the clocks of its own steps tell the monitors nearly as much. */
  private static final long NEWS_AGE_MIN = 1_000;

  public @Nullable String entityType;
  public String id = "";
  public Supplier<String> path = () -> "";
  public @Nullable Class<?> type;
  public boolean opaque;
  private boolean relay;

  /** Null unless it runs a stream. */
  public @Nullable ElementRecorder elements;

  /** For a persistent actor, half a digest of its journal and persistence id; otherwise 0. */
  public long identity;

  /** The other half. */
  private long identityRest;

  /**
   * For an entity or a persistent actor, as {@link io.causeline.wire.Homes} has it; otherwise 0.
   */
  public int home;

  public @Nullable ActorState parent;

  /** Whether its parent is on another node, so that nothing is known of its ancestors' kinds. */
  public boolean parentElsewhere;

  /** Whether its class may yet be replaced. Its children's threads read this too. */
  public volatile boolean typePending;

  /** Whether its start is recorded, while it may yet turn out to be persistent. */
  boolean startOpen;

  /** Whether its class shows that it never will be. */
  private boolean neverPersistent;

  /** Null unless it has acted while its class or its start was open. */
  @Nullable EarlyRecords early;

  /** A cache, which continuations may also fill. */
  public @Nullable RoleReader reader;

  public long step;
  public long clock;
  public long latest = Stamp.NONE;

  /**
   * Its {@linkplain io.causeline.wire.batch.BatchWriter#news news}, unless its own clock is
   * earlier.
   */
  private long heard = HEARD_NOW;

  /** Its latest mark of a write to a journal, and the record that had begun that write's step. */
  private long writingMark;

  private long writingStep;

  /** The registration that {@link #latest} and {@link #clock} belong to. */
  public int generation;

  /** A registration's generation, and then the seq of the actor's first record under it. */
  private long first;

  // The id as a payload holds it. Most ids fit the three words, which spares a cache miss.
  private long firstIdWord;
  private long secondIdWord;
  private long thirdIdWord;
  private int idWords;
  private long @Nullable [] longId;

  /** As {@link Role#under}. */
  public String under = "";

  /** As a payload holds it, if that is not empty. */
  private long[] ancestry = NO_WORDS;

  /**
   * Describes an actor.
   *
   * @param entityType null unless the actor is a sharded entity
   * @param id the entity's id, else the actor's name
   * @param path asked for only when a rule declares a kind by path
   */
  public ActorState(
      @Nullable String entityType, String id, @Nullable Class<?> type, Supplier<String> path) {
    describe(entityType, id, type, path);
  }

  /**
   * For a runtime that keeps its own state in the same object, which saves a cache miss a message.
   * It must describe the actor before it records anything of it.
   */
  protected ActorState() {}

  protected final void describe(
      @Nullable String entityType, String id, @Nullable Class<?> type, Supplier<String> path) {
    this.entityType = entityType;
    this.id = id;
    this.type = type;
    this.path = path;
    Payload packed = new Payload();
    packed.put(Values.normalize(id));
    firstIdWord = packed.words[0];
    secondIdWord = packed.words[1];
    thirdIdWord = packed.words[2];
    idWords = packed.at;
    longId = packed.at <= 3 ? null : packed.toArray();
  }

  /** Says that it is unknown what causes the actor's sends, as for a stream's interpreter. */
  protected final void makeOpaque() {
    opaque = true;
  }

  /** Says that the actor is the framework's, and only transport. */
  protected final void makeRelay() {
    opaque = true;
    relay = true;
  }

  /** Says that the actor's set-up may yet show it to be of another class. */
  public final void awaitType() {
    typePending = true;
  }

  /** Changes the class that is pending. Call it before any record. */
  protected final void presume(Class<?> type) {
    this.type = type;
    reader = null;
  }

  /** Says that the class which the actor is about to get cannot be persistent. */
  public final void ruleOutPersistence() {
    neverPersistent = true;
  }

  /** Whether its records so far may yet get a persistent actor's identity. */
  public final boolean awaitsIdentity() {
    return startOpen && !neverPersistent && entityType == null;
  }

  final void setType(Class<?> type) {
    presume(type);
    keepType();
  }

  /** Says that the actor's class is final. */
  public final void keepType() {
    typePending = false;
  }

  public final boolean isTypePending() {
    return typePending;
  }

  /** Says that the actor was spawned by one on another node. Call it before any record. */
  public final void setParentElsewhere() {
    parentElsewhere = true;
  }

  /** Names the actor's parent, whose id its own name may repeat. Call it before any record. */
  public final void setParent(@Nullable ActorState parent) {
    this.parent = parent;
  }

  /** Names the sharded entity that this descends from, if any. Call it before any record. */
  public final void findEntityAbove() {
    String between = "";
    for (ActorState above = parent; above != null; above = above.parent) {
      if (above.entityType != null) {
        Payload packed = new Payload();
        packed.put(Values.normalize(above.id + between));
        ancestry = packed.toArray();
        under = above.entityType;
        return;
      }
      // A relay, such as a backoff supervisor, is never described.
      between = above.id.isEmpty() ? between : "/" + above.id + between;
    }
  }

  public final void putAncestry(Payload payload) {
    payload.putWords(ancestry);
  }

  public final boolean hasStepped() {
    return step > 0;
  }

  public Role.Nature nature() {
    if (entityType != null) {
      return Role.Nature.ENTITY;
    } else if (identity != 0) {
      return Role.Nature.PERSISTENT;
    }
    return relay ? Role.Nature.RELAY : opaque ? Role.Nature.OPAQUE : Role.Nature.PLAIN;
  }

  /**
   * What records say of a persistent actor. Two ids can be made to share either half of a digest,
   * but not both, and so without the secret not this sum.
   */
  public final long identityUnder(long secret) {
    return identity + secret * identityRest;
  }

  /** Makes the actor one with all others of this digest, from its next record on. */
  public final void makePersistent(long identity, long rest) {
    this.identity = identity;
    identityRest = rest;
    reader = null;
  }

  /** Says in which actor system an entity or a persistent actor runs. */
  public final void setHome(int home) {
    this.home = home;
    reader = null;
  }

  public final int home() {
    return home;
  }

  public void putId(Payload payload) {
    long[] words = longId;
    if (words == null) {
      payload.putFew(idWords, firstIdWord, secondIdWord, thirdIdWord);
    } else {
      payload.putWords(words);
    }
  }

  /** The seq of the actor's first record under a registration, which is this one if it has none. */
  public long firstSeq(int registration, long seq) {
    long known = first;
    return known >>> SEQ_BITS >= registration ? Stamp.seq(known) : takeFirstSeq(registration, seq);
  }

  @DontInline
  private long takeFirstSeq(int registration, long seq) {
    long known = first;
    // A continuation may record for the actor at the same time, and both must name the same record.
    while (known >>> SEQ_BITS < registration) {
      long mine = (long) registration << SEQ_BITS | seq;
      known = FIRST.compareAndSet(this, known, mine) ? mine : (long) FIRST.getVolatile(this);
    }
    return Stamp.seq(known);
  }

  private static VarHandle firstHandle() {
    try {
      return MethodHandles.lookup().findVarHandle(ActorState.class, "first", long.class);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("first", e);
    }
  }

  /**
   * Call it for each record in its own order, before {@link #clock} moves.
   *
   * @param sentAt the clock of the stamp that the record receives
   */
  @ForceInline
  final void hear(long previous, long sentAt) {
    if (!Stamp.isRecord(previous)) {
      heard = HEARD_NOW;
    } else if (sentAt != HEARD_NOTHING) {
      heard = Math.max(Math.min(heard, clock), sentAt);
    }
  }

  /** The news for a step that follows this record, or 0 if it is not worth a word. */
  @ForceInline
  final long newsAfter(long previous) {
    return heard < clock - NEWS_AGE_MIN && Stamp.isRecord(previous) ? heard : 0;
  }

  void noteWriting(long step) {
    writingStep = step;
    writingMark = latest;
  }

  /** Whether the last that it has recorded is a write of the step that this record began. */
  boolean isStillAtWriteOf(long step) {
    return writingStep == step
        && writingMark == latest
        && Stamp.isRecord(step)
        && Stamp.isRecord(latest);
  }
}
