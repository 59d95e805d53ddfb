package io.causeline.engine.plan;

import io.causeline.wire.ByteWriter;
import io.causeline.wire.EventKind;
import io.causeline.wire.Keys;
import io.causeline.wire.Mark;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import io.causeline.wire.batch.IdCodes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What many records have in common. Each half of an engine keeps one instance of each. */
public final class RecordType {
  /** From 1, and only this half's own. It becomes 0 when {@link RecordTypes} takes it back. */
  public int number;

  public final Role role;

  /** Null if the records have no message. */
  public final @Nullable Shape shape;

  public final RecordKind kind;

  /** Those of its role. */
  public final IdCodes idCodes;

  private final Mark mark;

  final byte[] definition;

  private final RecordTypes all;

  RecordType(RecordTypes all, int number, Role role, @Nullable Shape shape, RecordKind kind) {
    this.all = all;
    this.number = number;
    this.role = role;
    idCodes = new IdCodes(role.idSecret());
    this.shape = shape;
    this.kind = kind;
    mark = shape == null || isMalformed(kind, shape) ? Mark.NONE : shape.mark();
    ByteWriter out = new ByteWriter().int8(kind.ordinal());
    role.write(out);
    if (shape != null) {
      shape.write(out);
    }
    definition = out.toArray();
  }

  /** A journal's state is read by the places of its fields. */
  private static boolean isMalformed(RecordKind kind, Shape shape) {
    return shape.mark().hasJournalState()
        && !(kind == RecordKind.ASIDE && shape.fields().equals(shape.mark().newShape().fields()));
  }

  public Mark mark() {
    return mark;
  }

  public ByteWriter write(ByteWriter out) {
    return out.blob(definition);
  }

  /** The event that rules and chains see in such a record. */
  public @Nullable EventKind event() {
    return shape != null && shape.standsFor() != null ? shape.standsFor() : kind.event();
  }

  /** Whether such a record is an event that a chain can show by itself. */
  public boolean isShown() {
    return event() != null
        && !followsEnd()
        && !gathersCompletions()
        && !repeatsStart()
        && !precedesStart()
        && !is(Mark.PLACED)
        && !is(Mark.ANSWERED)
        && !is(Mark.OUTSIDE);
  }

  /** Whether such a record is a step, or will be one if it is confirmed. */
  public boolean mayBeStep() {
    return kind == RecordKind.STEP || isTentative();
  }

  public boolean isTentative() {
    return kind == RecordKind.TENTATIVE;
  }

  /** Whether only a later outcome tells what such a record is. */
  public boolean isUndecided() {
    return isTentative() || role.provisional();
  }

  /** What an undecided record is, once an outcome with this role has confirmed it. */
  public RecordType confirmedAs(Role outcome) {
    return all.of(
        role.provisional() ? role.confirmedAs(outcome) : role,
        shape,
        isTentative() ? RecordKind.STEP : kind);
  }

  public List<String> fields() {
    return shape == null ? List.of() : shape.fields();
  }

  /** The version of the rules that a reader needs in order to know all patterns that it can fit. */
  public int planVersion() {
    int ofRole =
        role.nature() == Role.Nature.THREAD && !role.mayActForAnother() ? 0 : role.planVersion();
    return Math.max(ofRole, shape == null ? 0 : shape.planVersion());
  }

  /** Whether this is the start or stop of one incarnation of an actor that may have others. */
  public boolean boundsIncarnation() {
    return (kind == RecordKind.START || kind == RecordKind.STOP) && role.outlivesIncarnations();
  }

  /** Whether this only says that an actor which has started is persistent from here on. */
  public boolean repeatsStart() {
    return kind == RecordKind.START && is(Mark.PERSISTED);
  }

  /** Whether this only puts an entity's start after a send, and is no receive of that message. */
  public boolean precedesStart() {
    return kind == RecordKind.WAIT
        && role.nature() == Role.Nature.ENTITY
        && shape != null
        && shape.name().equals("(spawn)");
  }

  /** Whether this only gathers many completions into one send, and so is nobody's doing. */
  public boolean gathersCompletions() {
    return is(Mark.COMPLETIONS);
  }

  /** Whether this is no actor's and no thread's doing, so that every {@code through} passes it. */
  public boolean isTransport() {
    return role.nature() == Role.Nature.RELAY
        || gathersCompletions()
        || kind == RecordKind.DEAD_LETTER
        || freesName()
        || is(Mark.LOOK_UP)
        || is(Mark.RELAY_FOUND_GONE)
        || is(Mark.RELAY_FOUND_FREE);
  }

  /** Whether this is no event, and only leads from an actor's end to one who found it gone. */
  public boolean followsEnd() {
    return is(Mark.FOUND_GONE) || is(Mark.RELAY_FOUND_GONE) || isOfName();
  }

  public boolean freesName() {
    return is(Mark.NAME_FREED);
  }

  public boolean findsNameFree() {
    return is(Mark.FOUND_FREE) || is(Mark.RELAY_FOUND_FREE);
  }

  public boolean isOfName() {
    return freesName() || findsNameFree();
  }

  private boolean is(Mark builtIn) {
    return mark == builtIn;
  }

  /** Whether this shows where an incarnation begins or ends, or with what state. */
  public boolean describesLife() {
    return boundsIncarnation()
        || ((is(Mark.LEAVING) || is(Mark.RECOVERED)) && role.outlivesIncarnations());
  }

  /** Whether an order may go on from this to another incarnation or actor, with no message. */
  public boolean handsOver() {
    return mark.hasJournalState()
        ? mark != Mark.RECOVERED
        : (kind == RecordKind.STOP && boundsIncarnation()) || freesName();
  }

  /** Whether an order may come to this from another incarnation or actor, with no message. */
  public boolean takesOver() {
    return mark == Mark.RECOVERED
        || (kind == RecordKind.START && boundsIncarnation())
        || findsNameFree();
  }

  /**
   * Whether this is a step of a stream's interpreter, through which causes are unknown. Its start
   * is one too, since it takes the first elements there.
   */
  public boolean hidesCauses() {
    return (mayBeStep() || kind == RecordKind.START) && role.nature() == Role.Nature.OPAQUE;
  }

  /** Whether this lies within such a step, and does not itself begin the work for an element. */
  public boolean liesInHidingStep() {
    return role.nature() == Role.Nature.OPAQUE
        && (kind == RecordKind.SEND
            || readsResult()
            || (kind == RecordKind.ASIDE && !isForElement()));
  }

  /** Whether this names a cause of the element for which a stream acts. */
  public boolean isForElement() {
    return is(Mark.ELEMENT);
  }

  /** Whether this is a read of a future's result or a stream's element, within a step or strand. */
  public boolean readsResult() {
    return kind == RecordKind.JOIN || kind == RecordKind.WAIT;
  }

  public boolean beginsStrand() {
    return kind == RecordKind.STRAND || kind == RecordKind.OVERRUN;
  }

  /** False for a record that later sends name only because it was the latest. */
  public boolean causesWhatFollows() {
    return (kind != RecordKind.SEND || event() == EventKind.PERSIST)
        && kind != RecordKind.ROOT
        && kind != RecordKind.WAIT;
  }

  /** Whether the actor with this id has an address by any of its kinds. */
  public boolean hasAddress(long idCode, long address) {
    return role.kinds().stream().anyMatch(each -> address(each, idCode) == address);
  }

  /** The address of an actor by one of its kinds. An entity's identity is made from it. */
  public static long address(String kind, long idCode) {
    return address(Keys.code(kind), idCode);
  }

  public static long address(long kindCode, long idCode) {
    return Keys.combine(kindCode, idCode);
  }
}
