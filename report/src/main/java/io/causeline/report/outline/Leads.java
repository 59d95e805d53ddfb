package io.causeline.report.outline;

import io.causeline.report.BuiltIns;
import io.causeline.report.Event;
import io.causeline.report.Link;
import java.time.temporal.ChronoUnit;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;

/** Leads a reader from an event that has no line to the nearest send that has one. */
final class Leads {
  private final ChainGraph chain;

  Leads(ChainGraph chain) {
    this.chain = chain;
  }

  /**
   * For a trigger whose message left the fork's own step with no other awaited. Then either send
   * can be at fault: the one that nobody waits for, or the one that comes too soon.
   */
  Optional<String> toEarlySend(int trigger, int fork) {
    boolean isSend = BuiltIns.isOwnSend(chain.get(trigger));
    int sent = isSend ? trigger : chain.before(trigger, Link.Kind.MESSAGE);
    if (sent == ChainGraph.NONE || pastOf(fork).get(sent)) {
      return Optional.empty();
    }
    BitSet since = pastOf(sent);
    since.andNot(pastOf(fork));
    Event send = chain.get(sent);
    Event forking = chain.get(fork);
    boolean isBeside =
        since.stream()
            .mapToObj(chain::get)
            .allMatch(
                it ->
                    it.who().equals(forking.who())
                        && Objects.equals(it.step(), forking.step())
                        && (it.kind() != Event.Kind.RECEIVE || BuiltIns.isNameless(it)));
    return isBeside && BuiltIns.isOwnSend(send) && send.source() != null
        ? Optional.of(
            "The %s itself was sent right beside that, at %s, with no message awaited between."
                .formatted(send.message(), send.ownLine()))
        : Optional.empty();
  }

  /** For the end of a branch. A callback has no line, but the question that it waited on has. */
  Optional<String> toFurthest(int place) {
    Event end = chain.get(place);
    if (end.source() != null || !end.continuation()) {
      return Optional.empty();
    }
    return latestSend(place, send -> send.who().equals(end.who()))
        .map(
            send ->
                "That is in a callback, after the %s that %s had sent at %s."
                    .formatted(send.message(), send.who(), send.ownLine()));
  }

  /** For an actor's stop. */
  Optional<String> toStop(int place) {
    String stopped = chain.get(place).who();
    return latestSend(place, send -> !send.who().equals(stopped))
        .map(
            send ->
                "The last message that led to that stop is %s, which %s sent at %s."
                    .formatted(send.message(), send.who(), send.ownLine()));
  }

  private Optional<Event> latestSend(int place, Predicate<Event> wanted) {
    return pastOf(place).stream()
        .mapToObj(chain::get)
        .filter(event -> BuiltIns.isOwnSend(event) && wanted.test(event))
        .reduce((earlier, later) -> later)
        .filter(send -> send.source() != null);
  }

  /**
   * Notes for the callbacks that send a like message, with nothing of the first among their causes.
   * A future's time-out leaves no record, so this is all that shows of a retry. Fields that are not
   * recorded may differ, so the note does not call it one.
   */
  Map<Integer, String> retries() {
    Map<List<Object>, Integer> firsts = new HashMap<>();
    Map<Integer, String> notes = new HashMap<>();
    for (int place = 0; place < chain.size(); place++) {
      Event send = chain.get(place);
      if (!BuiltIns.isOwnSend(send) || send.message() == null || send.fields().isEmpty()) {
        continue;
      }
      List<Object> what = List.of(send.who(), send.message(), send.fields(), send.to());
      Integer first = firsts.putIfAbsent(what, place);
      if (first != null && send.continuation() && lacksInPast(place, first)) {
        long micros = ChronoUnit.MICROS.between(chain.get(first).time(), send.time());
        notes.put(
            place,
            String.format(
                Locale.ROOT,
                "%.1f ms after one with the same recorded fields, not on its answer",
                micros / 1e3));
      }
    }
    return notes;
  }

  private boolean lacksInPast(int again, int first) {
    BitSet past = pastOf(again);
    return !past.get(first) && past.stream().noneMatch(it -> chain.get(it).waitsLeftOut());
  }

  private BitSet pastOf(int place) {
    BitSet event = new BitSet();
    event.set(place);
    return chain.pastOf(event);
  }
}
