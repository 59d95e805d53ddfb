package io.causeline.ledger.membership;

import io.causeline.ledger.Codec;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.View;
import io.causeline.ledger.Views;
import io.causeline.ledger.group.Position;
import io.causeline.ledger.group.Voter;
import io.causeline.ledger.raft.Replica;
import io.causeline.ledger.store.Head.Receipt;
import io.causeline.ledger.store.Store;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A voter's side of {@link Observer}: it answers with the small state once that has changed. The
 * rules and the roster are large and seldom change, so they are left out if the asker has them.
 */
public final class StateFeed {
  /** An answer comes after this long even with no change, to show that the voter is there. */
  private static final long WAIT_MILLIS = 400;

  private static final View EMPTY = new Views(List.of()).current();

  /** About a megabyte. */
  private static final int PAGES_AT_ONCE = 16;

  /**
   * {@code rules} and {@code roster} name the versions that the asker has.
   *
   * @param pages the digests of its {@link RosterPages}; null if it takes only a whole roster
   */
  record Question(
      long clusterId,
      Position after,
      long session,
      String rules,
      long roster,
      @Nullable Map<Integer, Long> pages) {}

  /**
   * What a voter knows.
   *
   * @param leader null unless the voter is current and in touch with it
   * @param state null if nothing has changed
   * @param keptPages those of the asker's pages that are still right, and were left out
   * @param lacksPages whether the asker must ask again before its roster is whole
   */
  record Answer(
      @Nullable Voter leader,
      Store.@Nullable Summary state,
      boolean hasRules,
      boolean hasRoster,
      Set<Integer> keptPages,
      boolean lacksPages) {
    Answer {
      keptPages = Objects.requireNonNullElse(keptPages, Set.of());
    }
  }

  private final Replica replica;
  private final Supplier<@Nullable Voter> leader;
  private RosterPages latestPages = RosterPages.NONE;

  StateFeed(Replica replica, Supplier<@Nullable Voter> leader) {
    this.replica = replica;
    this.leader = leader;
  }

  public static Question question(Store.@Nullable Summary known, RosterPages roster, long session) {
    return known == null
        ? new Question(0, Position.NONE, session, "", -1, roster.digests())
        : new Question(
            known.view().clusterId(),
            known.applied(),
            session,
            rulesVersion(known),
            roster.nodes().equals(known.view().roster()) ? known.rosterChangedAt() : -1,
            roster.digests());
  }

  /** The asker's roster after an answer. */
  static RosterPages updated(RosterPages roster, Answer answer) {
    Store.Summary state = answer.state();
    return state == null || !answer.hasRoster()
        ? roster
        : roster.only(answer.keptPages()).plus(state.view());
  }

  /** The answer's state with the parts that it left out; null if there is no new, whole one. */
  static Store.@Nullable Summary completed(
      Answer answer, Store.@Nullable Summary known, RosterPages roster) {
    Store.Summary state = answer.state();
    if (state == null || answer.lacksPages()) {
      return null;
    }
    return with(
        state,
        state.sessions(),
        (answer.hasRules() || known == null ? state : known).view(),
        roster);
  }

  /** Blocks until there is something to say. */
  byte[] answer(byte[] json) throws IOException {
    Question asked = Codec.read(json, Question.class);
    if (asked.clusterId() != 0 && asked.clusterId() != replica.clusterId()) {
      throw new IOException("this monitor does not hold that cluster's data");
    }
    Store.Summary state =
        leader.get() == null
            ? null
            : replica.await(applied -> applied.compareTo(asked.after()) > 0, WAIT_MILLIS);
    if (state == null) {
      return Codec.write(new Answer(leader.get(), null, false, false, Set.of(), false));
    }
    Receipt receipt = state.sessions().get(asked.session());
    boolean rules = !rulesVersion(state).equals(asked.rules());
    boolean roster = state.rosterChangedAt() != asked.roster();
    RosterPages own = roster ? pagesOf(state.view()) : RosterPages.NONE;
    Map<Integer, Long> theirs = Objects.requireNonNullElse(asked.pages(), Map.of());
    Set<Integer> kept = new HashSet<>();
    Set<Integer> pages = new HashSet<>();
    for (var page : own.digests().entrySet()) {
      if (page.getValue().equals(theirs.get(page.getKey()))) {
        kept.add(page.getKey());
      } else if (pages.size() < PAGES_AT_ONCE || asked.pages() == null) {
        pages.add(page.getKey());
      }
    }
    Store.Summary sent =
        with(
            state,
            receipt == null ? Map.of() : Map.of(asked.session(), receipt),
            rules ? state.view() : EMPTY,
            own.only(pages));
    boolean lacking = kept.size() + pages.size() < own.digests().size();
    return Codec.write(new Answer(leader.get(), sent, rules, roster, kept, lacking));
  }

  private synchronized RosterPages pagesOf(View view) {
    if (!latestPages.nodes().equals(view.roster())) {
      latestPages = RosterPages.of(view.roster(), view.nodeByRun());
    }
    return latestPages;
  }

  private static String rulesVersion(Store.Summary state) {
    StoredRules rules = state.view().rules();
    String webhooks = Codec.digest(Codec.write(state.view().webhooks()));
    return rules.version() + " " + rules.appliedAt() + " " + rules.keyPrint() + " " + webhooks;
  }

  private static Store.Summary with(
      Store.Summary state, Map<Long, Receipt> sessions, View rules, RosterPages roster) {
    View view = state.view();
    return new Store.Summary(
        state.applied(),
        state.membership(),
        sessions,
        state.rosterChangedAt(),
        state.lastChange(),
        state.forks(),
        Views.join(view, rules, roster.nodes(), roster.idByRun(), view, view.health()));
  }
}
