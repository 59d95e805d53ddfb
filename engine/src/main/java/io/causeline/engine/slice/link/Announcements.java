package io.causeline.engine.slice.link;

import io.causeline.engine.host.Timing;
import io.causeline.engine.pieces.Sealer;
import io.causeline.engine.protocol.Announcement;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.LossCause;
import io.causeline.wire.Notice;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Gathers what a slice's outline must say, in few announcements. */
final class Announcements {
  /** More unknown causes than this in one slice are told as one stretch of time. */
  private static final int UNKNOWN_CAUSES_APART = 64;

  /** Past so many announcements in one slice, what could be read of a key is left out. */
  private static final int KEYS_NAMED_MAX = 200;

  private record Subject(
      Announcement.Kind kind,
      int node,
      String subject,
      String reason,
      long number,
      List<@Nullable Object> key) {}

  private static final class Span {
    long from = Long.MAX_VALUE;
    long to;
    long count;

    Span widen(long clock) {
      from = Math.min(from, clock);
      to = Math.max(to, clock);
      return this;
    }
  }

  /** By node: the worst that its pieces state. */
  final Int2IntMap clockErrors = new Int2IntOpenHashMap();

  final TieAnnouncements ties = new TieAnnouncements();
  final JournalAnnouncements journals = new JournalAnnouncements();
  final CrossingAnnouncements crossings = new CrossingAnnouncements(this);

  private final List<Announcement> single = new ArrayList<>();
  private final Map<Subject, Span> spans = new LinkedHashMap<>();
  private final Map<Integer, Span> ranOn = new LinkedHashMap<>();
  private final Int2LongOpenHashMap stoodStillByNode = new Int2LongOpenHashMap(0);
  private final Span stoodStill = new Span();
  private final LongArrayList unknownCauses = new LongArrayList();

  /** Of the unknown pasts that have dates: the latest, and the first record that names one. */
  private long latestDate;

  private long firstWithDate = Long.MAX_VALUE;

  /** A slice's holes are added before its headers. */
  void add(Announcement announcement) {
    single.add(announcement);
    if (announcement.kind() == Announcement.Kind.MISSING_PIECES
        || announcement.kind() == Announcement.Kind.ABSENT) {
      ties.missing.add(announcement.node());
    }
  }

  /** Widens the one announcement that has this kind, subject, reason and number. */
  void widen(Announcement.Kind kind, String subject, String reason, long number, long clock) {
    widen(new Subject(kind, 0, subject, reason, number, List.of()), clock).count++;
  }

  /** {@code counts} is false for a record's further ways to fit the slot. */
  void unreadableKey(
      String slot, String reason, List<@Nullable Object> key, long clock, boolean counts) {
    List<@Nullable Object> named = spans.size() < KEYS_NAMED_MAX ? key : List.of();
    widen(new Subject(Announcement.Kind.UNREADABLE_KEY, 0, slot, reason, 0, named), clock).count +=
        counts ? 1 : 0;
  }

  void unrecordedUnlessOwn(String slot, String reason, List<@Nullable Object> meant, long clock) {
    widen(new Subject(Announcement.Kind.UNRECORDED_UNLESS_OWN, 0, slot, reason, 0, meant), clock)
        .count++;
  }

  private Span widen(Subject subject, long clock) {
    return spans.computeIfAbsent(subject, unused -> new Span()).widen(clock);
  }

  /** Takes the unknown past of a record with this clock. */
  void unknownCause(long past, long clock) {
    if (Stamp.isDated(past)) {
      latestDate = Math.max(latestDate, Stamp.dateOf(past));
      firstWithDate = Math.min(firstWithDate, clock);
    } else {
      unknownCauses.add(clock);
    }
  }

  /** Like any node, it counts as running until it has been unheard for a while. */
  void heardAfterItsEnd(int node, long clock) {
    ranOn.computeIfAbsent(node, unused -> new Span()).widen(clock);
  }

  void unseenStart(int node) {
    widen(new Subject(Announcement.Kind.UNSEEN_START, node, "", "", 0, List.of()), 0);
  }

  void addHeader(BatchHeader header, int rulesVersion) {
    int node = header.node();
    long end = Math.max(header.watermark(), header.latest());
    int error = header.clockErrorMicros();
    if (Sealer.isMisdated(header)) {
      add(Announcement.of(node, Sealer.lossOf(header)));
    } else {
      clockErrors.mergeInt(node, error, Math::max);
    }
    for (Notice notice : header.notices()) {
      if (notice instanceof Notice.Loss loss) {
        add(Announcement.of(node, loss));
      } else if (notice instanceof Notice.Standstill still) {
        stoodStillByNode.addTo(node, still.micros());
        stoodStill.widen(still.from()).widen(still.to());
      } else if (notice instanceof Notice.CanPersist) {
        add(Announcement.of(Announcement.Kind.CAN_PERSIST, node, 0, 0));
      } else if (notice instanceof Notice.OwnNames names) {
        names.codes().forEach(code -> widen(Announcement.Kind.OWN_NAME, "", "", code, 0));
      } else if (notice instanceof Notice.FoundNames names) {
        names.codes().forEach(code -> widen(Announcement.Kind.FOUND_NAME, "", "", code, 0));
      } else if (notice instanceof Notice.Cluster cluster) {
        List<@Nullable Object> members = new ArrayList<>(cluster.members());
        add(
            new Announcement(
                Announcement.Kind.CLUSTER, node, 0, 0, "", "", cluster.home(), members));
      } else {
        ties.add(header, notice);
      }
    }
    if (header.abandonsEntities()) {
      add(Announcement.of(Announcement.Kind.HIDDEN_HAND_OFF, node, end, end));
    } else if (header.last()) {
      add(Announcement.of(Announcement.Kind.ENTITIES_STOPPED, node, end, end));
    }
    if (header.firstSeq() + header.records() > 0) {
      // Only a node that is behind the rules is named, since only that leaves a gap.
      int behind = header.planVersion() < rulesVersion ? node : 0;
      widen(
          new Subject(Announcement.Kind.PLAN_USED, behind, "", "", header.planVersion(), List.of()),
          end);
    }
  }

  List<Announcement> all() {
    List<Announcement> all = new ArrayList<>(single);
    journals.addTo(all);
    crossings.addTo(all);
    ties.addTo(all);
    if (!stoodStillByNode.isEmpty()) {
      // All nodes see the same standstill.
      long micros = Collections.max(stoodStillByNode.values());
      all.add(
          new Announcement(
              Announcement.Kind.STANDSTILL,
              0,
              stoodStill.from,
              stoodStill.to,
              "",
              "",
              micros,
              List.of()));
    }
    ranOn.forEach(
        (node, span) ->
            all.add(
                Announcement.of(
                    Announcement.Kind.LOST_EVENTS,
                    node,
                    span.from,
                    span.to + Timing.NODE_SILENT,
                    LossCause.RAN_ON)));
    spans.forEach(
        (of, span) -> {
          boolean counted =
              of.kind == Announcement.Kind.UNREADABLE_KEY
                  || of.kind == Announcement.Kind.UNREADABLE_VALUE
                  || of.kind == Announcement.Kind.UNRECORDED_UNLESS_OWN;
          long number = counted ? span.count : of.number;
          all.add(
              new Announcement(
                  of.kind, of.node, span.from, span.to, of.subject, of.reason, number, of.key));
        });
    if (latestDate != 0) {
      // A path through such a past begins by its date, and ends no earlier than its record.
      long from = Math.min(latestDate, firstWithDate);
      all.add(Announcement.of(Announcement.Kind.UNKNOWN_CAUSE, 0, from, latestDate));
    }
    unknownCauses.unstableSort(null);
    boolean apart = unknownCauses.size() <= UNKNOWN_CAUSES_APART;
    for (int at = 0; at < unknownCauses.size(); at += apart ? 1 : unknownCauses.size()) {
      long from = unknownCauses.getLong(at);
      all.add(
          Announcement.of(
              Announcement.Kind.UNKNOWN_CAUSE, 0, from, apart ? from : unknownCauses.topLong()));
    }
    return all;
  }
}
