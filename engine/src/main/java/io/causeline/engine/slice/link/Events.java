package io.causeline.engine.slice.link;

import io.causeline.engine.plan.Answer;
import io.causeline.engine.plan.RecordType;
import io.causeline.engine.plan.RecordValues;
import io.causeline.engine.plan.Route;
import io.causeline.engine.plan.RouteTable;
import io.causeline.engine.protocol.Announcement;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.Use;
import io.causeline.wire.SecretCodes;
import io.causeline.wire.batch.BatchValues;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the patterns that a record fits. A record is one event for each key that it has. */
final class Events {
  /** For one type in one slice. */
  private static final int FITS_MAX = 256;

  private final CellWriter cells;
  private final CellRoom room;
  private final AtHand atHand = new AtHand();
  private long[] possible = new long[0];
  private long[] undecided = new long[0];

  /** The last slot for which the record's key could not be read. */
  private int unreadableSlot;

  /** For each route that the record has matched. */
  private long[] keys = new long[0];

  private long[] uses = new long[0];
  private int count;
  private long[] usesOfKey = new long[0];

  /** It takes their place for a record with collections. */
  private @Nullable ElementCells ofElements;

  private int element = ElementCells.NO_ELEMENT;

  /** The values of the record that is being matched. */
  private static final class AtHand implements RecordValues {
    private @SuppressWarnings("NullAway.Init") BatchValues values;
    private int idPlace;
    private int beforeFields;

    void set(Records records, int position) {
      idPlace = records.idPlace(position);
      beforeFields = records.fieldsPlace(position) - 1;
    }

    @Override
    public boolean mayBeUnreadable() {
      return values.hasUnreadable();
    }

    private int inPiece(int place) {
      return place == 0 ? idPlace : beforeFields + place;
    }

    @Override
    public long whole(int place) {
      return values.whole(inPiece(place), NOT_WHOLE);
    }

    @Override
    public long code(int place) {
      return values.code(inPiece(place));
    }

    @Override
    public long code(int place, SecretCodes codes) {
      return values.code(inPiece(place), codes);
    }

    @Override
    public boolean areEqual(int place, int other) {
      return values.areEqual(inPiece(place), inPiece(other));
    }

    @Override
    public @Nullable Object get(int place) {
      return values.get(inPiece(place));
    }
  }

  /**
   * The cells of any record that fits just so many of its type's routes: one for each way in which
   * those make a key.
   */
  record Fit(Route keyedAs, Filing filing, @Nullable Fit next) {}

  Events(CellWriter cells, CellRoom room) {
    this.room = room;
    this.cells = cells;
  }

  /** Call it before the records of a piece are matched. */
  void beginPiece(Records records, int piece) {
    int start = records.table.starts[piece];
    atHand.values = records.valuesOf(start);
    cells.beginPiece(atHand.values, records.id(start) - start);
  }

  void match(Records records, int position, Handling handling, Announcements announcements) {
    Route[] routes = handling.routes;
    if (keys.length < routes.length) {
      keys = new long[routes.length];
      uses = new long[routes.length];
      usesOfKey = new long[routes.length];
      possible = new long[handling.table.words];
      undecided = new long[handling.table.words];
    }
    atHand.set(records, position);
    long fitting = handling.table.matchPlainly(atHand);
    if (fitting == RouteTable.NOT_PLAIN
        || (fitting != 0
            && (room.isFull() || !filePlainly(records, position, handling, fitting)))) {
      matchEach(records, position, handling, announcements);
    }
  }

  /** Returns false, and has filed nothing, if two of the record's keys happen to be one. */
  private boolean filePlainly(Records records, int position, Handling handling, long fitting) {
    Fit first = handling.fits.get(fitting);
    if (first == null) {
      if (handling.fits.size() == FITS_MAX) {
        return false;
      }
      first = fitOf(handling, fitting);
      handling.fits.put(fitting, first);
    }
    int filed = 0;
    for (Fit fit = first; fit != null; fit = fit.next) {
      long key = fit.keyedAs.keyHash(atHand);
      for (int before = 0; before < filed; before++) {
        if (keys[before] == key) {
          return false;
        }
      }
      keys[filed++] = key;
    }
    int at = 0;
    for (Fit fit = first; fit != null; fit = fit.next) {
      cells.draft(records, position, keys[at++], fit.filing, null);
    }
    records.hops.mark(position, keys, filed);
    return true;
  }

  private Fit fitOf(Handling handling, long fitting) {
    int first = Long.numberOfTrailingZeros(fitting);
    long others = 0;
    count = 0;
    for (long left = fitting; left != 0; left &= left - 1) {
      int at = Long.numberOfTrailingZeros(left);
      handling.matched[at] = true;
      if (handling.table.keying(at) == handling.table.keying(first)) {
        note(0, handling.table.slot(at));
      } else {
        others |= 1L << at;
      }
    }
    Filing filing = cells.filing(handling.type, uses, count);
    return new Fit(handling.routes[first], filing, others == 0 ? null : fitOf(handling, others));
  }

  private void matchEach(
      Records records, int position, Handling handling, Announcements announcements) {
    Route[] routes = handling.routes;
    count = 0;
    unreadableSlot = 0;
    if (handling.table.hasElements) {
      ofElements =
          new ElementCells(
              values(handling.type), room, records.id(position), records.clock(position));
    }
    int keying = -1;
    long key = 0;
    handling.table.match(atHand, possible, undecided);
    for (int word = 0; word < handling.table.words; word++) {
      for (long left = possible[word]; left != 0; left &= left - 1) {
        int at = word * Long.SIZE + Long.numberOfTrailingZeros(left);
        if (!mayTry(routes[at])) {
          room.leaveOut(routes[at].slot.id, records.id(position), records.clock(position));
        } else if ((undecided[word] & Long.lowestOneBit(left)) == 0) {
          handling.matched[at] = true;
          if (handling.table.keying(at) != keying) {
            keying = handling.table.keying(at);
            key = routes[at].keyHash(atHand);
          }
          note(key, handling.table.slot(at));
        } else {
          handling.matched[at] |=
              bind(routes[at], handling.type, records.clock(position), announcements);
        }
      }
    }
    if (ofElements != null) {
      ofElements.file(records, position, cells);
      ofElements = null;
    } else if (count > 0) {
      int filed = file(records, position);
      if (filed > 0) {
        records.hops.mark(position, keys, filed);
      }
    }
  }

  private boolean mayTry(Route route) {
    return ofElements != null && route.readsElements()
        ? room.grantsTries(route.slot.id, ofElements.elementsMost * route.work)
        : !room.isClosed(route.slot.id);
  }

  /** Returns whether the record is sure to match. */
  private boolean bind(Route route, RecordType type, long clock, Announcements announcements) {
    List<@Nullable Object[]> ways =
        route.ways(ofElements != null ? ofElements.values : values(type));
    boolean matches = false;
    for (int at = 0; at < ways.size(); at++) {
      element = route.readsElements() ? at : ElementCells.NO_ELEMENT;
      @Nullable Object[] bindings = Route.unbound(route.slot.variables);
      Answer answer = route.bind(ways.get(at), bindings);
      if (answer == Answer.YES) {
        note(route.keyHash(bindings), route.slot.id);
      } else if (answer == Answer.UNKNOWN) {
        noteDoubt(route, route.problem(ways.get(at)), bindings, clock, announcements);
      }
      matches |= answer == Answer.YES;
    }
    element = ElementCells.NO_ELEMENT;
    return matches;
  }

  private @Nullable Object[] values(RecordType type) {
    @Nullable Object[] values = new Object[1 + type.fields().size()];
    Arrays.setAll(values, atHand::get);
    return values;
  }

  private void noteDoubt(
      Route route,
      String problem,
      @Nullable Object[] bindings,
      long clock,
      Announcements announcements) {
    String slot = route.slot.name;
    List<@Nullable Object> meant = route.ownClassMeant();
    if (!meant.isEmpty()) {
      announcements.unrecordedUnlessOwn(slot, problem, meant, clock);
    } else if (route.hasKey(bindings) && route.slot.needsOrder()) {
      // A history's events are used by their time alone, so one in doubt is of no use.
      announcements.widen(Announcement.Kind.UNREADABLE_VALUE, slot, problem, 0, clock);
      note(route.keyHash(bindings), route.slot.id | Use.UNSURE);
    } else {
      boolean isFirst = route.slot.id != unreadableSlot;
      announcements.unreadableKey(slot, problem, route.keyValues(bindings), clock, isFirst);
      unreadableSlot = route.slot.id;
      if (route.unrecorded) {
        announcements.widen(
            Announcement.Kind.UNRECORDED, slot, "", route.mayGoUnnoticed() ? 1 : 0, clock);
      }
    }
  }

  /** An event that matches two alternatives is still one event. A slot's routes come together. */
  private void note(long key, long use) {
    if (ofElements != null) {
      ofElements.note(key, use, element);
      return;
    }
    for (int at = count - 1; at >= 0 && Use.slot(uses[at]) == Use.slot(use); at--) {
      if (keys[at] == key) {
        uses[at] |= use;
        return;
      }
    }
    keys[count] = key;
    uses[count++] = use;
  }

  /** Begins a cell for each key, moves those to the front, and returns how many there are. */
  private int file(Records records, int position) {
    int filed = 0;
    for (int first = 0; first < count; first++) {
      if (uses[first] != 0) {
        int own = 0;
        for (int at = first; at < Math.min(count, first + Cell.USES_MAX); at++) {
          if (uses[at] != 0 && keys[at] == keys[first]) {
            usesOfKey[own++] = uses[at];
            uses[at] = 0;
          }
        }
        own = room.isFull() ? keepThoseWithRoom(records, position, own) : own;
        if (own == 0) {
          continue;
        }
        cells.draft(
            records,
            position,
            keys[first],
            cells.filing(records.type(position), usesOfKey, own),
            null);
        room.noteDrafted();
        keys[filed++] = keys[first];
      }
    }
    return filed;
  }

  /** Of so many uses of one cell, moves those that get room to the front, and counts them. */
  private int keepThoseWithRoom(Records records, int position, int useCount) {
    long bytesOfUse =
        Long.BYTES + ElementCells.bytesOfCell(values(records.type(position))) / useCount;
    int kept = 0;
    for (int at = 0; at < useCount; at++) {
      int slot = Use.slot(usesOfKey[at]);
      if (room.grantsBytes(slot, bytesOfUse)) {
        usesOfKey[kept++] = usesOfKey[at];
      } else {
        room.leaveOut(slot, records.id(position), records.clock(position));
      }
    }
    return kept;
  }

  static void announceMatches(List<Handling> handlings, Announcements announcements) {
    handlings.stream()
        .flatMap(
            handling ->
                IntStream.range(0, handling.routes.length)
                    .filter(at -> handling.matched[at])
                    .mapToObj(at -> handling.routes[at]))
        .map(
            route -> {
              int alternative = route.slot.selector.alternatives().indexOf(route.pattern);
              return new Announcement(
                  Announcement.Kind.MATCHED, 0, 0, 0, route.slot.name, "", alternative, List.of());
            })
        .distinct()
        .sorted(Comparator.comparing(Announcement::subject).thenComparingLong(Announcement::number))
        .forEach(announcements::add);
  }
}
