package io.causeline.ledger.store;

import io.causeline.ledger.Codec;
import io.causeline.ledger.GroupMark;
import io.causeline.ledger.StoredWebhook;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.Command;
import io.causeline.ledger.layout.KeptChange;
import io.causeline.ledger.layout.Layout;
import io.causeline.ledger.layout.Layout.StoredGroup;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps beside the record of changes what it takes to make each again, should a recovery give it
 * up.
 */
final class Repeats {
  /**
   * @param command null for an edit, whose text is in the set's history. A webhook's has only its
   *     URL's fragment, since the rest must not outlast it
   */
  record Repeat(String topic, @Nullable Command command) {}

  private Repeats() {}

  /** Call it once the change is made, and is the latest in the record. */
  static void keep(Command command, WebhookList before, State state, Database.Writing writing) {
    Repeat repeat = of(command, before, state);
    if (repeat != null) {
      writing.put(Layout.repeatOf(state.head.auditEntries), repeat);
    }
    if (command instanceof Command.Revoke revoke) {
      revoke.certificates().forEach(it -> writing.mark(Layout.revoked(it.serial())));
    }
  }

  /** The one with this topic. Two histories may know it by different ids. */
  static Optional<StoredWebhook> webhookOf(String topic, State state) {
    return state.webhooks.all().stream().filter(it -> topicOf(it).equals(topic)).findAny();
  }

  private static String topicOf(StoredWebhook webhook) {
    return "webhook " + Codec.digest(Codec.write(webhook.subject()));
  }

  static String topicOfSet(String set) {
    return "set " + set;
  }

  private static @Nullable Repeat of(Command command, WebhookList before, State state) {
    if (command instanceof Command.EditSet wish) {
      return new Repeat(topicOfSet(wish.edit().set()), null);
    } else if (command instanceof Command.SwitchRule wish) {
      return new Repeat("rule " + wish.rule(), command);
    } else if (command instanceof Command.SwitchNode wish) {
      return new Repeat("node " + wish.name(), command);
    } else if (command instanceof Command.SwitchFleet) {
      return new Repeat("fleet", command);
    } else if (command instanceof Command.MarkGroup wish) {
      return new Repeat("group " + wish.group(), command);
    } else if (command instanceof Command.SetLink link) {
      return new Repeat("link " + link.name(), command);
    } else if (command instanceof Command.Retain) {
      return new Repeat("retention", command);
    } else if (command instanceof Command.RemoveWebhook remove) {
      StoredWebhook removed =
          before.all().stream().filter(it -> it.id().equals(remove.id())).findAny().orElseThrow();
      return new Repeat(topicOf(removed), command);
    } else if (command instanceof Command.AddWebhook add) {
      StoredWebhook added = add.webhook();
      var bare = new StoredWebhook(added.id(), added.url().replaceFirst("[^#]*", ""), added.set());
      return new Repeat(topicOf(added), new Command.AddWebhook(bare));
    } else if (command instanceof Command.DeleteReports || command instanceof Command.Revoke) {
      // None of these takes the place of another.
      return new Repeat("at " + state.head.time + " " + state.head.auditEntries, command);
    }
    return null;
  }

  /** Whether the cluster is as this change would leave it. */
  static boolean isInForce(KeptChange kept, State state, Database.Source stored) {
    Command command = kept.command();
    String text = kept.change().text();
    Head head = state.head;
    if (text != null) {
      String set = Objects.requireNonNull(kept.change().made().set());
      return text.equals(state.rules.current().textOf(set));
    } else if (command instanceof Command.SwitchRule wish) {
      return state.rules.find(wish.rule()).filter(it -> it.on() == wish.on()).isPresent();
    } else if (command instanceof Command.SwitchNode wish) {
      return head.nodesOff.contains(wish.name()) != wish.on();
    } else if (command instanceof Command.SwitchFleet wish) {
      return head.fleetOff != wish.on();
    } else if (command instanceof Command.MarkGroup wish) {
      StoredGroup group = stored.get(Layout.GROUPS + wish.group(), StoredGroup.class);
      GroupMark mark =
          group == null ? null : GroupMarks.of(group.rule(), stored).shown(group, () -> head.time);
      return mark == null
          ? group != null && wish.state() == null
          : isAsWished(mark, wish, kept.change().made().at());
    } else if (command instanceof Command.SetLink link) {
      return link.url().equals(StoredLinks.read(stored).getOrDefault(link.name(), ""));
    } else if (command instanceof Command.Retain retain) {
      return retain.retention().equals(head.retention);
    } else if (command instanceof Command.RemoveWebhook) {
      return webhookOf(kept.topic(), state).isEmpty();
    } else if (command instanceof Command.AddWebhook add) {
      return webhookOf(kept.topic(), state)
          .filter(it -> it.url().equals(add.webhook().url()))
          .isPresent();
    }
    return false;
  }

  /** An older mark ends, or counts a bug's returns, from another time. */
  private static boolean isAsWished(GroupMark mark, Command.MarkGroup wish, Instant wishedAt) {
    long seconds =
        mark.until() == null ? 0 : Duration.between(mark.since(), mark.until()).toSeconds();
    boolean isTimeless = wish.state() == GroupMark.State.MUTED && seconds == 0;
    return wish.state() == mark.state()
        && (wish.state() != GroupMark.State.MUTED || wish.seconds() == seconds)
        && (mark.since().isAfter(wishedAt) || (isTimeless && wish.note().equals(mark.note())));
  }
}
