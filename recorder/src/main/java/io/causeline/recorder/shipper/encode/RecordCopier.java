package io.causeline.recorder.shipper.encode;

import io.causeline.recorder.RoleReader;
import io.causeline.recorder.base.KeyedHash;
import io.causeline.recorder.fields.Definition;
import io.causeline.recorder.fields.IdForm;
import io.causeline.recorder.ring.Dates;
import io.causeline.recorder.ring.Hold;
import io.causeline.recorder.ring.Losses;
import io.causeline.recorder.ring.Payload;
import io.causeline.recorder.ring.RecordingOrder;
import io.causeline.recorder.ring.RingReader;
import io.causeline.recorder.ring.Segment;
import io.causeline.recorder.shipper.clock.MeasuredClock;
import io.causeline.recorder.shipper.spool.SavedNode;
import io.causeline.recorder.shipper.spool.SavedSegment;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.LossCause;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import io.causeline.wire.Stamp;
import io.causeline.wire.Values;
import io.causeline.wire.batch.Actor;
import io.causeline.wire.batch.BatchWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Copies one node's records from its ring to its batch writer, and hashes what must be hashed. Each
 * record says all about its actor, so whatever is kept of actors here is only a cache.
 */
final class RecordCopier {
  /** A thread may still record under an assignment after this many later ones. */
  private static final int ASSIGNMENTS_KEPT = 4;

  private static final int ACTORS_MAX = 1 << 13;

  /** The readings of one assignment. */
  private static final class Readings {
    final int number;
    final CapturePlan plan;
    final int planVersion;
    final KeyedHash hash;
    final boolean hashesIds;
    final List<Role> roles = new ArrayList<>();
    final Map<Role, Role> provisional = new HashMap<>();
    final Map<Shape, Shape> shapes = new HashMap<>();
    @Nullable Definition[] byNumber = new Definition[64];

    Readings(RecordingOrder assignment, KeyedHash hash) {
      number = assignment.number();
      plan = assignment.plan();
      planVersion = plan.version();
      this.hash = hash;
      hashesIds = !plan.hashedKinds().isEmpty();
    }

    void define(int reading, byte[] definition) {
      if (reading >= byNumber.length) {
        byNumber = Arrays.copyOf(byNumber, 2 * reading);
      }
      byNumber[reading] = Definition.decode(definition, roles, shapes);
    }

    /** An entity's kinds are sure from its start, unless the plan declares some by class. */
    Role provisional(Role presumed) {
      if (presumed.nature() == Role.Nature.ENTITY
          && plan.kinds().stream().noneMatch(kind -> kind.by() == CapturePlan.By.CLASS)) {
        return presumed;
      }
      return provisional.computeIfAbsent(
          presumed, role -> role.mayBecome(RoleReader.possibleKinds(role, plan)));
    }
  }

  private static final class KnownActor extends Actor {
    long first = -1;
    int assignment;
    int role;
    IdForm idForm = IdForm.CLEAR;
    long withdrawnStep = -1;

    /** Only a hash is kept, since each collection would have to copy every id that is. */
    @Nullable Object hashedId;
  }

  final Undecided undecided;

  private final int node;
  private final RingReader ring;
  private final BatchWriter writer;
  private final Losses losses;
  private final MeasuredClock clock;
  private final @Nullable SavedNode saved;
  private final @Nullable Readings[] readings = new Readings[ASSIGNMENTS_KEPT];
  private final @Nullable KnownActor[] actors;

  /** By first seq, the number of each actor's latest step, if that was withdrawn. */
  private final Map<Long, Long> withdrawnSteps = new LinkedHashMap<>();

  private long seq;

  /** Where the payload has the record's ancestry, which is read only for a batch's new actor. */
  private int ancestryAt;

  private final Values.Packed ancestry = this::writeAncestry;

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from removing the loads that make it.
  private long fetched;

  RecordCopier(
      int node,
      Segment segment,
      RingReader ring,
      BatchWriter writer,
      Losses losses,
      MeasuredClock clock) {
    this.node = node;
    this.ring = ring;
    this.writer = writer;
    this.losses = losses;
    this.clock = clock;
    undecided = new Undecided(writer, losses);
    actors = new KnownActor[Math.max(64, Math.min(ACTORS_MAX, segment.ringRecords / 16))];
    saved = SavedSegment.nodeOf(segment);
  }

  /** Prepares for the records of an assignment, whose values this key hashes. */
  void expect(RecordingOrder assignment, KeyedHash hash) {
    readings[assignment.number() % ASSIGNMENTS_KEPT] = new Readings(assignment, hash);
  }

  /** Goes on from this seq, with what a killed sender has saved. */
  void resume(long nextSeq, SavedNode.Readings left, byte[] tables, KeyedHash hash) {
    seq = nextSeq;
    Readings known = new Readings(left.assignment(), hash);
    left.definitions().forEach(known::define);
    readings[known.number % ASSIGNMENTS_KEPT] = known;
    ByteReader in = new ByteReader(tables);
    writer.restoreOpenSteps(in);
    undecided.restore(in);
    while (in.remaining() > 0) {
      withdrawnSteps.put(in.varint(), in.varint());
    }
  }

  /** All that the records so far mean for later ones, as {@link #resume} takes it. */
  byte[] tables() {
    ByteWriter out = new ByteWriter();
    writer.saveOpenSteps(out);
    undecided.save(out);
    withdrawnSteps.forEach((first, step) -> out.varint(first).varint(step));
    return out.toArray();
  }

  /** Brings the loaded records' actors into the cache together, instead of one miss at a time. */
  void fetchActors(int loaded) {
    long sum = 0;
    for (int record = 0; record < loaded; record++) {
      KnownActor actor = actors[slotOf(ring.firstSeqOf(record))];
      sum += actor == null ? 0 : actor.first;
    }
    fetched = sum;
  }

  private int slotOf(long firstSeq) {
    return (int) (firstSeq * 0x9E3779B97F4A7C15L >>> 40) & (actors.length - 1);
  }

  /** Copies the record that the ring has just taken, and returns the version of its plan. */
  int copy() {
    Readings known = readings[ring.assignment() % ASSIGNMENTS_KEPT];
    if (known == null
        || known.hashesIds
        || ring.isAbandoned()
        || (known.number & 0xFF) != ring.assignment()) {
      ring.wipeLater();
    }
    if (ring.isAbandoned()) {
      return replace("a thread ran out of stack while it recorded");
    } else if (ring.has(Hold.AMENDS)) {
      return amend();
    } else if (known == null || (known.number & 0xFF) != ring.assignment()) {
      return replace("a thread recorded under a plan that had long been replaced");
    }
    Definition reading = definition(known);
    if (reading.hashesAField) {
      ring.wipeLater();
    }
    Payload payload = ring.payload;
    long identity = reading.role.nature() == Role.Nature.PERSISTENT ? payload.takeWord() : 0;
    Definition ofActor = reading;
    Payload amendment = ring.amendment();
    if (amendment != null) {
      ofActor = Definition.decode(amendment.takeBytes(), known.roles, known.shapes);
      identity = ofActor.role.nature() == Role.Nature.PERSISTENT ? amendment.takeWord() : 0;
    }
    Role role = ofActor.role;
    if (ring.has(Hold.PROVISIONAL)) {
      role = known.provisional(role);
    } else if (ring.has(Hold.KINDLESS)) {
      losses.once(LossCause.Kind.KIND_UNKNOWN, Undecided.KINDLESS);
    }
    boolean namedByFirst = role.nature() == Role.Nature.PLAIN || role.isFrameworks();
    if (namedByFirst && ring.firstSeq() > seq) {
      return replace("two threads made an actor's first record at once");
    }
    if (reading.role.hasAncestry()) {
      ancestryAt = payload.at;
      payload.skip();
    }
    int idAt = payload.at;
    KnownActor actor = actor(ofActor, known, identity);
    payload.at = idAt;
    long tick = ring.tick();
    boolean tentative = ring.has(Hold.TENTATIVE);
    if (tentative || role.provisional()) {
      awaitOutcome(actor, ofActor.role);
      payload.at = idAt;
    }
    boolean withdrawn = !tentative && ring.has(Hold.WITHDRAWN);
    long record =
        writer.begin(
            tentative ? RecordKind.TENTATIVE : withdrawn ? RecordKind.ASIDE : ring.kind(),
            Stamp.clock(tick),
            actor,
            role,
            id(actor),
            step(actor, withdrawn),
            ring.onStrand(),
            ring.previous(node));
    seq++;
    // The writer takes the id only for an actor's first record in a batch.
    if (payload.at == idAt) {
      payload.skip();
    }
    if (withdrawn) {
      writer.cause(Stamp.NONE, 0).message(null);
      return known.planVersion;
    }
    int index = Stamp.index(tick);
    long cause = possibleCause(ring.cause(), tick, record);
    writer.cause(cause, index).message(reading.shape);
    long date = ring.date();
    if (Dates.news(date) != 0) {
      writer.news(Dates.news(date));
    }
    if (Dates.cause(date) != 0 && Stamp.isRecord(cause)) {
      writer.dateCause(cause, Dates.cause(date));
    }
    for (boolean hashed : reading.hashed) {
      writer.value(hashed ? known.hash.of(payload.take()) : payload);
    }
    return known.planVersion;
  }

  /** Remembers the record that is about to be written. It may take the id from the payload. */
  private void awaitOutcome(KnownActor actor, Role presumed) {
    Object id =
        actor.idForm == IdForm.CLEAR ? Objects.requireNonNull(ring.payload.take()) : id(actor);
    long time = Stamp.clock(ring.tick());
    var entry =
        new Undecided.Entry(
            Stamp.record(node, seq),
            time,
            actor.first,
            actor.identity,
            presumed,
            id,
            ring.holdFlags());
    undecided.add(ring.taken() - 1, entry);
  }

  /** An amendment that is no outcome has done its work in the ring, and leaves a blank. */
  private int amend() {
    if (!undecided.amend(ring, Stamp.clock(ring.tick()))) {
      return fill(Stamp.NONE);
    }
    seq++;
    return Integer.MAX_VALUE;
  }

  /** A continuation may have counted a step that its actor has since withdrawn. */
  private long step(KnownActor actor, boolean withdrawn) {
    if (ring.kind() == RecordKind.STEP && (withdrawn || actor.withdrawnStep >= 0)) {
      noteWithdrawn(actor, withdrawn ? ring.step() : -1);
    }
    return ring.step() == actor.withdrawnStep ? ring.step() - 1 : ring.step();
  }

  private void noteWithdrawn(KnownActor actor, long step) {
    actor.withdrawnStep = step;
    withdrawnSteps.remove(actor.first);
    if (step >= 0) {
      if (withdrawnSteps.size() == ACTORS_MAX) {
        withdrawnSteps.remove(withdrawnSteps.keySet().iterator().next());
      }
      withdrawnSteps.put(actor.first, step);
    }
  }

  private Definition definition(Readings known) {
    int number = ring.reading();
    if (ring.definesReading()) {
      byte[] definition = ring.payload.takeBytes();
      known.define(number, definition);
      if (saved != null) {
        saved.define(known.number, number, definition);
      }
    }
    return Objects.requireNonNull(known.byNumber[number]);
  }

  /** Finds the record's actor. It may take the id from the payload. */
  private KnownActor actor(Definition reading, Readings known, long identity) {
    long first = ring.firstSeq();
    KnownActor actor = actors[slotOf(first)];
    if (actor == null) {
      actor = new KnownActor();
      actors[slotOf(first)] = actor;
    }
    if (actor.first != first
        || actor.role != reading.roleNumber
        || actor.idForm != reading.idForm
        || actor.assignment != known.number) {
      actor.withdrawnStep = withdrawnSteps.isEmpty() ? -1 : withdrawnSteps.getOrDefault(first, -1L);
      actor.first = first;
      actor.role = reading.roleNumber;
      actor.idForm = reading.idForm;
      actor.assignment = known.number;
      actor.reset(first);
      // An entity's id is sent only where its descendant's is, which a hashed entity withholds.
      actor.ancestry = reading.idForm == IdForm.CLEAR ? ancestry : Values.UNREADABLE;
      actor.hashedId = reading.idForm == IdForm.HASHED ? known.hash.of(ring.payload.take()) : null;
      // Anyone could try out likely ids against a code that has no key. While any kind is hashed,
      // all are keyed, since one incarnation's id may be withheld and the next one's not.
      boolean keyed = reading.role.idScheme() != 0 && known.hash.keyPrint() != 0;
      boolean secret = identity != 0 && (keyed || reading.idForm != IdForm.CLEAR);
      actor.identity = secret ? known.hash.code(identity, Stamp.record(node, first)) : identity;
    }
    return actor;
  }

  private void writeAncestry(ByteWriter out) {
    int at = ring.payload.at;
    ring.payload.at = ancestryAt;
    ring.payload.writeTo(out);
    ring.payload.at = at;
  }

  private Object id(KnownActor actor) {
    return switch (actor.idForm) {
      case CLEAR -> ring.payload;
      case HASHED -> Objects.requireNonNull(actor.hashedId);
      case WITHHELD -> Values.UNREADABLE;
    };
  }

  /** A stamp comes from outside, and one that cannot be right must not spoil the batch. */
  private long possibleCause(long cause, long tick, long record) {
    if (!Stamp.isRecord(cause)) {
      return Stamp.isDated(cause) && Stamp.dateOf(cause) >= Stamp.clock(tick)
          ? Stamp.UNKNOWN
          : cause;
    }
    int index = Stamp.index(tick);
    boolean possible =
        Stamp.node(cause) == node ? cause < record : Stamp.node(cause) != 0 && index != Stamp.OWN;
    return possible ? cause : Stamp.UNKNOWN;
  }

  /** Fills the seq of a record that cannot be used, and owns up to it. */
  private int replace(String reason) {
    losses.once(LossCause.Kind.RECORD_UNUSABLE, reason);
    return fill(Stamp.UNKNOWN);
  }

  private int fill(long past) {
    seq++;
    long time = past == Stamp.NONE ? Stamp.clock(ring.tick()) : clock.now();
    writer.begin(RecordKind.ASIDE, time, new Actor(), Role.THREAD, "", 0, true, past);
    writer.cause(past, 0).message(null);
    return Integer.MAX_VALUE;
  }
}
