package io.causeline.ledger.store;

import io.causeline.ledger.GroupMark;
import io.causeline.ledger.Retention;
import io.causeline.ledger.Revocation;
import io.causeline.ledger.SetEdit;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.StoredWebhook;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.Command;
import java.net.URI;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What an operator's change does, in the words of the {@link Audit}.
 *
 * @param set null unless it concerns only this set, whose own admins may then make it
 */
record Deed(String action, @Nullable String set, String detail, List<String> reads) {
  static final String GIVEN_UP = "monitors given-up";
  static final String RETENTION = "retention";

  private static final int NAMES_LISTED = 20;

  Deed(String action, @Nullable String set, String detail) {
    this(action, set, detail, List.of());
  }

  /** Call it before the change is made. */
  static Deed of(Command.Change change, State state, Database.Writing writing) {
    Command command = change.command();
    StoredRules rules = state.rules.current();
    if (command instanceof Command.EditSet wish) {
      return ofEdit(wish.edit(), wish.edit().set(), state, writing);
    } else if (command instanceof Command.SwitchRule wish) {
      return new Deed(switched(wish.on()), setOf(wish.rule(), rules), "rule " + wish.rule());
    } else if (command instanceof Command.MarkGroup wish) {
      String rule = GroupMarks.ruleOf(wish.group(), writing);
      String verb =
          wish.state() == null
              ? "reopen"
              : wish.state() == GroupMark.State.MUTED ? "mute" : "resolve";
      String time = wish.seconds() == 0 ? "" : ", for " + time(wish.seconds());
      return new Deed("groups " + verb, setOf(rule, rules), wish.group() + " of " + rule + time);
    } else if (command instanceof Command.AddWebhook add) {
      // One that is added again keeps its id, but may gain or lose its values.
      StoredWebhook wanted = add.webhook();
      String id =
          state.webhooks.all().stream()
              .filter(wanted::hasSetAndUrlOf)
              .findAny()
              .orElse(wanted)
              .id();
      return ofWebhook("add", new StoredWebhook(id, wanted.url(), wanted.set()));
    } else if (command instanceof Command.RemoveWebhook remove) {
      return state.webhooks.all().stream()
          .filter(it -> it.id().equals(remove.id()))
          .map(it -> ofWebhook("remove", it))
          .findAny()
          .orElse(new Deed("webhooks remove", null, remove.id()));
    }
    return ofCluster(command, change.subject());
  }

  /** What an edit does to one of its sets. */
  static Deed ofEdit(SetEdit edit, String set, State state, Database.Writing writing) {
    List<String> names =
        edit.tags().entrySet().stream()
            .filter(it -> it.getValue().set().equals(set))
            .map(it -> it.getKey())
            .sorted()
            .toList();
    String version = "version " + state.nextVersionOf(set, writing);
    if (edit.revertsTo() != 0) {
      String rules = names.isEmpty() ? "" : ": " + listed(names);
      return new Deed(
          "rules revert", set, version + ", as version " + edit.revertsTo() + rules, edit.reads());
    }
    return "".equals(edit.texts().get(set))
        ? new Deed("rules clear", set, version, edit.reads())
        : new Deed("rules apply", set, version + ": " + listed(names), edit.reads());
  }

  /** A command that is not named here is recorded all the same, and no set's admin may give it. */
  private static Deed ofCluster(Command command, String subject) {
    if (command instanceof Command.SwitchNode wish) {
      return new Deed(switched(wish.on()), null, subject);
    } else if (command instanceof Command.SwitchFleet wish) {
      return new Deed(switched(wish.on()), null, subject);
    } else if (command instanceof Command.SetLink link) {
      String action = link.url().isEmpty() ? "links remove" : "links set";
      return new Deed(action, null, (link.name() + " " + link.url()).strip());
    } else if (command instanceof Command.DeclareGone || command instanceof Command.PeerGone) {
      return new Deed("nodes gone", null, subject.replaceFirst("^gone ", ""));
    } else if (command instanceof Command.NoteEnd seen) {
      String end = seen.end().name().toLowerCase(Locale.ROOT);
      return new Deed("nodes end-seen", null, "node " + seen.node() + ": " + end);
    } else if (command instanceof Command.ExpectNode node) {
      return new Deed("nodes expected", null, node.name());
    } else if (command instanceof Command.AllBack) {
      return new Deed("nodes all-back", null, "");
    } else if (command instanceof Command.DeleteReports doomed) {
      return new Deed("reports delete", null, listed(doomed.ids()));
    } else if (command instanceof Command.Retain retain) {
      return new Deed(RETENTION, null, limits(retain.retention()));
    } else if (command instanceof Command.Admit admit) {
      String name = admit.monitor().name();
      return admit.replaces() == null
          ? new Deed("monitors add", null, name)
          : new Deed("monitors replace", null, admit.replaces() + " with " + name);
    } else if (command instanceof Command.Dismiss dismiss) {
      return new Deed("monitors remove", null, dismiss.name());
    } else if (command instanceof Command.DecideGivenUp wish) {
      return new Deed(
          GIVEN_UP, null, (wish.applies() ? "apply " : "discard ") + listed(wish.ids()));
    } else if (command instanceof Command.Revoke revoke) {
      return new Deed("revoke", null, namesOf(revoke.certificates()));
    }
    return new Deed(command.getClass().getSimpleName(), null, subject);
  }

  /** A rule that has been removed is no set's. */
  private static @Nullable String setOf(String rule, StoredRules rules) {
    return rules.rules().stream().anyMatch(it -> it.name().equals(rule))
        ? rules.tagsOf(rule).set()
        : null;
  }

  /** The rest of its URL is a secret. */
  private static Deed ofWebhook(String verb, StoredWebhook webhook) {
    String host = URI.create(webhook.url()).getHost();
    String values = webhook.url().endsWith(StoredWebhook.WITH_VALUES) ? ", with values" : "";
    return new Deed("webhooks " + verb, webhook.set(), webhook.id() + " on " + host + values);
  }

  private static String switched(boolean on) {
    return on ? "on" : "off";
  }

  static String namesOf(List<Revocation> certificates) {
    return listed(certificates.stream().map(Deed::name).toList());
  }

  private static String name(Revocation certificate) {
    return certificate.name() + " (" + certificate.serial() + ")";
  }

  private static String limits(Retention kept) {
    return "reports %s and %s, gaps %s, nodes %s"
        .formatted(
            time(kept.reportSeconds()),
            kept.reportBytes() == 0 ? "any size" : kept.reportBytes() + " bytes",
            time(kept.gapSeconds()),
            time(kept.nodeSeconds()));
  }

  private static String time(long seconds) {
    if (seconds == 0) {
      return "for good";
    }
    return seconds % 86_400 == 0 ? seconds / 86_400 + "d" : seconds + "s";
  }

  private static String listed(List<String> names) {
    String first = names.stream().limit(NAMES_LISTED).collect(Collectors.joining(", "));
    int more = names.size() - NAMES_LISTED;
    return more > 0 ? first + " and " + more + " more" : first;
  }
}
