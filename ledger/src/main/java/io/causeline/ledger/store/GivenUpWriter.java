package io.causeline.ledger.store;

import io.causeline.ledger.AuditEntry;
import io.causeline.ledger.Author;
import io.causeline.ledger.Codec;
import io.causeline.ledger.GivenUp;
import io.causeline.ledger.GivenUpChange;
import io.causeline.ledger.RefusedException;
import io.causeline.ledger.SetEdit;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.Command;
import io.causeline.ledger.layout.KeptChange;
import io.causeline.ledger.layout.Layout;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;

/**
 * Takes in the changes that a recovery gave up. Each waits for a person, or is settled for good, so
 * that it makes no difference how many monitors bring it, nor in what order.
 */
final class GivenUpWriter {
  private static final int SHOWN_IN_STATUS = 3;
  private static final int BRIEF_LENGTH_MOST = 80;

  private final State state;
  private final Database.Writing writing;

  GivenUpWriter(State state, Database.Writing writing) {
    this.state = state;
    this.writing = writing;
  }

  void noteHolding(Command.SetHolding news) {
    GivenUp old = state.head.givenUp;
    Set<String> holders = new HashSet<>(old.holders());
    if (news.holds() ? holders.add(news.monitor()) : holders.remove(news.monitor())) {
      state.head.givenUp = new GivenUp(old.changes(), old.first(), Set.copyOf(holders));
    }
  }

  void takeIn(Command.HandIn given) {
    given.replaced().forEach(this::settle);
    for (KeptChange kept : given.changes()) {
      String id = kept.change().id();
      if (needsNoDecision(kept)) {
        settle(id);
      } else if (!writing.has(Layout.settled(id))) {
        count(writing.has(Layout.GIVEN_UP + id) ? 0 : 1);
        writing.put(Layout.GIVEN_UP + id, kept);
      }
    }
    showFirst();
  }

  /** Installs edits as their authors made them, unless that could go against anyone's word. */
  void bringBack(Command.BringBack back) {
    Map<String, Author> authors = new HashMap<>();
    for (Command.ReturningSet one : back.sets()) {
      AuditEntry made = one.edit().made();
      String set = Objects.requireNonNull(made.set());
      if (!one.applies().contains(SetApplies.of(set, writing).last())) {
        throw new RefusedException("someone has applied the set " + set + " since");
      } else if (writing.has(Layout.settled(one.edit().id()))) {
        throw new RefusedException("the set " + set + " has a later edit");
      } else if (one.certificates().stream().anyMatch(this::wasRevoked)) {
        throw new RefusedException("someone who edited the set " + set + " has been revoked");
      }
      authors.put(
          set,
          new Author(made.by(), Author.MONITORS.name(), made.certificate(), null, made.note()));
    }
    install(back.edit(), authors::get);
    for (Command.ReturningSet one : back.sets()) {
      new SetApplies(one.applies()).store(Objects.requireNonNull(one.edit().made().set()), writing);
      settle(one.edit().id());
    }
    showFirst();
  }

  /** A person's word. Edits go in first, since the other changes may concern their rules. */
  void decide(Command.DecideGivenUp wish, Command.Change change) {
    List<KeptChange> chosen = wish.ids().stream().sorted().distinct().map(this::find).toList();
    Author author = Objects.requireNonNullElse(change.author(), Author.MONITORS);
    chosen.forEach(kept -> settle(kept.change().id()));
    chosen.stream()
        .filter(kept -> kept.change().text() != null)
        .map(kept -> Objects.requireNonNull(kept.change().made().set()))
        .distinct()
        .forEach(set -> SetApplies.of(set, writing).plus(state.head.time).store(set, writing));
    if (wish.edit() != null) {
      install(wish.edit(), set -> author);
    }
    for (KeptChange kept : wish.applies() ? chosen : List.<KeptChange>of()) {
      if (!kept.change().appliable()) {
        throw new RefusedException(
            "%s (%s) can only be repeated by hand, and then discarded"
                .formatted(kept.change().id(), kept.change().made().action()));
      } else if (kept.command() != null && !Repeats.isInForce(kept, state, writing)) {
        Command command =
            kept.command() instanceof Command.RemoveWebhook
                ? new Command.RemoveWebhook(
                    Repeats.webhookOf(kept.topic(), state).orElseThrow().id())
                : kept.command();
        state.carryOut(new Command.Change(change.basis(), kept.topic(), command, author), writing);
      }
    }
    showFirst();
  }

  /** Call it after a person's change, who may have made a waiting one again by hand. */
  void settleThoseInForce() {
    if (state.head.givenUp.changes() > 0) {
      waiting(Integer.MAX_VALUE).stream()
          .filter(this::needsNoDecision)
          .forEach(kept -> settle(kept.change().id()));
      showFirst();
    }
  }

  /** It is in force, and stays so if a person applies all that waits. */
  private boolean needsNoDecision(KeptChange kept) {
    return Repeats.isInForce(kept, state, writing)
        && waiting(Integer.MAX_VALUE).stream()
            .filter(it -> it.topic().equals(kept.topic()))
            .filter(it -> it.change().id().compareTo(kept.change().id()) < 0)
            .allMatch(it -> Repeats.isInForce(it, state, writing));
  }

  private void install(SetEdit edit, Function<String, Author> authorOf) {
    Map<String, String> before = state.rules.current().texts();
    Map<String, Deed> deeds = new HashMap<>();
    edit.texts().keySet().forEach(set -> deeds.put(set, Deed.ofEdit(edit, set, state, writing)));
    state.edit(edit, writing);
    edit.texts()
        .forEach(
            (set, text) -> {
              if (!text.equals(before.getOrDefault(set, ""))) {
                Author author = authorOf.apply(set);
                Audit.add(author, Objects.requireNonNull(deeds.get(set)), state.head, writing);
                writing.put(
                    Layout.repeatOf(state.head.auditEntries),
                    new Repeats.Repeat(Repeats.topicOfSet(set), null));
                SetHistory.sign(writing, set, edit.reads(), author);
              }
            });
  }

  private boolean wasRevoked(String certificate) {
    return state.head.revoked.containsKey(certificate) || writing.has(Layout.revoked(certificate));
  }

  private KeptChange find(String id) {
    KeptChange kept = writing.get(Layout.GIVEN_UP + id, KeptChange.class);
    if (kept == null) {
      throw new RefusedException("no given-up change has the id " + id);
    }
    return kept;
  }

  private void settle(String id) {
    count(writing.has(Layout.GIVEN_UP + id) ? -1 : 0);
    writing.delete(Layout.GIVEN_UP + id);
    writing.mark(Layout.settled(id));
  }

  private void count(int more) {
    GivenUp old = state.head.givenUp;
    state.head.givenUp = new GivenUp(old.changes() + more, old.first(), old.holders());
  }

  private void showFirst() {
    List<String> first =
        waiting(SHOWN_IN_STATUS).stream()
            .map(KeptChange::change)
            .map(GivenUpChange::inBrief)
            .map(it -> it.length() > BRIEF_LENGTH_MOST ? it.substring(0, BRIEF_LENGTH_MOST) : it)
            .toList();
    GivenUp old = state.head.givenUp;
    state.head.givenUp = new GivenUp(old.changes(), first, old.holders());
  }

  private List<KeptChange> waiting(int most) {
    return writing.firstUnder(Layout.GIVEN_UP, "", most).values().stream()
        .map(json -> Codec.read(json, KeptChange.class))
        .toList();
  }
}
