package io.causeline.ledger;

import io.causeline.ledger.Head.Receipt;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A voter's side of {@link Observer}: it answers with the small state once that has changed. The
 * rules and the roster are large and seldom change, so they are left out if the asker has them.
 */
final class StateFeed {
  /** An answer comes after this long even with no change, to show that the voter is there. */
  private static final long WAIT_MILLIS = 400;

  private static final View EMPTY = new Views(List.of()).current();

  /** {@code rules} and {@code roster} name the versions that the asker has. */
  record Question(long clusterId, Position after, long session, String rules, long roster) {}

  /**
   * What a voter knows.
   *
   * @param leader null unless the voter is current and in touch with it
   * @param state null if nothing has changed
   */
  record Answer(
      @Nullable Voter leader, Store.@Nullable Summary state, boolean hasRules, boolean hasRoster) {}

  private final Replica replica;
  private final Supplier<@Nullable Voter> leader;

  StateFeed(Replica replica, Supplier<@Nullable Voter> leader) {
    this.replica = replica;
    this.leader = leader;
  }

  static Question question(Store.@Nullable Summary known, long session) {
    return known == null
        ? new Question(0, Position.NONE, session, "", -1)
        : new Question(
            known.view().clusterId(),
            known.applied(),
            session,
            rulesVersion(known),
            known.rosterChangedAt());
  }

  /** The answer's state with the parts that it left out; null if nothing has changed. */
  static Store.@Nullable Summary completed(Answer answer, Store.@Nullable Summary known) {
    Store.Summary state = answer.state();
    if (state == null || known == null) {
      return state;
    }
    return with(
        state,
        state.sessions(),
        (answer.hasRules() ? state : known).view(),
        (answer.hasRoster() ? state : known).view());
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
      return Codec.write(new Answer(leader.get(), null, false, false));
    }
    Receipt receipt = state.sessions().get(asked.session());
    boolean rules = !rulesVersion(state).equals(asked.rules());
    boolean roster = state.rosterChangedAt() != asked.roster();
    Store.Summary sent =
        with(
            state,
            receipt == null ? Map.of() : Map.of(asked.session(), receipt),
            rules ? state.view() : EMPTY,
            roster ? state.view() : EMPTY);
    return Codec.write(new Answer(leader.get(), sent, rules, roster));
  }

  private static String rulesVersion(Store.Summary state) {
    RuleSet rules = state.view().rules();
    return rules.version() + " " + rules.appliedAt() + " " + rules.keyPrint();
  }

  private static Store.Summary with(
      Store.Summary state, Map<Long, Receipt> sessions, View rules, View roster) {
    View view = state.view();
    return new Store.Summary(
        state.applied(),
        state.membership(),
        sessions,
        state.rosterChangedAt(),
        state.lastChange(),
        Views.join(view, rules, roster, view, view.health()));
  }
}
