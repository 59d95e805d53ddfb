package io.causeline.ledger.layout;

import io.causeline.ledger.Codec;
import io.causeline.report.BuiltIns;
import io.causeline.report.Event;
import io.causeline.report.Link;
import io.causeline.report.Report;
import io.causeline.report.Standing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What the reports of one bug share: the last of the trigger's causes, with no ids or values. */
public final class ChainShape {
  public static final int EVENTS_MAX = 6;
  private static final String AFTER_IT = ", after it";

  private ChainShape() {}

  /** The causes in order, ending with the trigger. */
  static List<String> of(Report report) {
    return causesOf(report, EVENTS_MAX);
  }

  static List<String> causesOf(Report report, int most) {
    Map<String, Event> events = new HashMap<>();
    report.events().forEach(event -> events.put(event.id(), event));
    Map<String, Event> causes = new HashMap<>();
    for (Link link : report.links()) {
      Event from = events.get(link.from());
      Event to = events.get(link.to());
      if (link.kind() == Link.Kind.MESSAGE && from != null) {
        causes.put(link.to(), from);
      } else if (link.kind() == Link.Kind.SAME_ACTOR
          && from != null
          && to != null
          && Objects.equals(from.step(), to.step())) {
        causes.putIfAbsent(link.to(), from);
      }
    }
    List<String> shape = new ArrayList<>();
    Event event = events.get(report.trigger());
    for (; event != null && shape.size() < most; event = causes.get(event.id())) {
      shape.add(describe(event));
    }
    Collections.reverse(shape);
    return shape;
  }

  /** How the matches stand to the trigger, which tells apart bugs that end alike. */
  static List<String> ofMatches(Report report) {
    Map<String, Event> events = new HashMap<>();
    report.events().forEach(event -> events.put(event.id(), event));
    Set<String> shapes = new TreeSet<>();
    for (String id : report.matches()) {
      Event match = events.get(id);
      Standing standing = match == null ? null : match.standing();
      if (match != null && standing != null) {
        shapes.add(describe(match) + where(match, standing, forkOf(standing, events)));
      }
    }
    return List.copyOf(shapes);
  }

  /** Where the causes part, unless that is at a callback, whose place depends on timing. */
  private static @Nullable Event forkOf(Standing standing, Map<String, Event> events) {
    Event parting = events.get(standing.parting());
    return parting == null || BuiltIns.isNameless(parting) ? events.get(standing.fork()) : parting;
  }

  /** A match that comes later may be reported before anyone has received it. */
  private static String where(Event match, Standing standing, @Nullable Event fork) {
    String to = match.to().isEmpty() ? "" : " to " + kindOf(match.to().get(0));
    // A race that a refused path has ordered by accident is the same bug as one that none has.
    boolean byAccident = standing.order() == Standing.Order.BEFORE && standing.leaves() != null;
    return switch (byAccident ? Standing.Order.EARLIER : standing.order()) {
      case BEFORE -> ", before it";
      case AFTER, LATER -> AFTER_IT;
      case CONCURRENT, EARLIER ->
          to + ", unordered" + (fork == null ? "" : " since " + describe(fork));
    };
  }

  private static String kindOf(String who) {
    return who.startsWith("thread ") ? "a thread" : who.split("/", 2)[0];
  }

  /**
   * Whether matches that come after the trigger could move a report from one group to the other.
   */
  public static boolean mayGrow(Layout.StoredGroup from, Layout.StoredGroup to) {
    List<String> had = Objects.requireNonNullElse(from.matches(), List.of());
    List<String> has = Objects.requireNonNullElse(to.matches(), List.of());
    return isSameClause(from, to)
        && from.shape().equals(to.shape())
        && has.containsAll(had)
        && has.stream().allMatch(match -> had.contains(match) || match.endsWith(AFTER_IT));
  }

  public static boolean isSameBug(Layout.StoredGroup one, Layout.StoredGroup other) {
    return mayGrow(one, other) && mayGrow(other, one);
  }

  /** Old reports have no fingerprint. Once they are deleted, only the clause's number is known. */
  public static boolean isSameClause(Layout.StoredGroup one, Layout.StoredGroup other) {
    if (one.fingerprint() != null && other.fingerprint() != null) {
      return one.fingerprint().equals(other.fingerprint());
    }
    return one.wording() != null && other.wording() != null
        ? one.wording().equals(other.wording())
        : one.clause() == other.clause();
  }

  public static String groupId(Report report) {
    List<Object> parts = new ArrayList<>(List.of(report.rule(), report.clause(), of(report)));
    parts.addAll(ofMatches(report));
    return Codec.digest(Codec.write(parts));
  }

  private static String describe(Event event) {
    String actor = event.actor() == null ? "a thread" : event.actor().split("/", 2)[0];
    return switch (event.kind()) {
      case SEND -> actor + " sends " + event.message();
      case RECEIVE -> actor + " receives " + event.message();
      case START -> actor + " starts";
      case STOP -> actor + " stops";
      case FAIL -> actor + " fails" + (event.message() == null ? "" : " with " + event.message());
      case PERSIST -> actor + " persists " + event.message();
      case UNHANDLED -> actor + " leaves " + event.message() + " unhandled";
      case DEAD_LETTER -> "dead letter " + event.message();
    };
  }
}
