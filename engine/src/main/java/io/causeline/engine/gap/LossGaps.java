package io.causeline.engine.gap;

import io.causeline.engine.host.InstalledRule;
import io.causeline.engine.host.PastRule;
import io.causeline.engine.host.RuleEdition;
import io.causeline.engine.loss.Loss;
import io.causeline.engine.plan.Slot;
import io.causeline.report.Cause;
import io.causeline.rules.Rule;
import io.causeline.wire.LossCause;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The one function from a loss to the triggers that it may have taken with it. Those that were
 * seen, and whose verdicts it only puts in doubt, get their gaps one by one from {@link
 * TriggerGaps}.
 */
final class LossGaps {
  /**
   * Some triggers that are unchecked.
   *
   * @param id null for a loss that can last. Whoever follows it from slice to slice gives the id
   * @param nodes null for all
   */
  record Part(
      @Nullable String id,
      List<String> rules,
      @Nullable List<String> nodes,
      long from,
      long to,
      Reason reason) {}

  /** The node whose loss it is. */
  record Node(String name, @Nullable String service, long joinedAt, boolean hasEnded) {
    boolean serves(Rule rule) {
      return rule.services().include(service);
    }
  }

  private LossGaps() {}

  static List<Part> of(Loss loss, Node node, RuleEdition rules) {
    return switch (loss.hides()) {
      case EVENTS -> loss.node() == Loss.PEER ? ofPeer(loss, rules) : ofEvents(loss, node, rules);
      case OWED ->
          ofOwed(
              "owed",
              loss,
              node,
              names(loss, rules, it -> node.serves(it) && Slot.mayBeOwed(it.trigger())));
      case OWED_RECEIVES ->
          ofOwed(
              "replies",
              loss,
              node,
              names(loss, rules, it -> node.serves(it) && Slot.namesReceives(it.trigger())));
      // The others hide no trigger, or are a partition's own and come as Unjudged.
      default -> List.of();
    };
  }

  /** The ledger follows a peer that no node knows any more. */
  private static List<Part> ofPeer(Loss loss, RuleEdition rules) {
    LossCause cause = Objects.requireNonNull(loss.cause());
    return cause.kind() == LossCause.Kind.PEER_LEFT_BEHIND
        ? List.of()
        : List.of(
            new Part(
                null,
                names(loss, rules, any -> true),
                null,
                loss.from(),
                loss.to(),
                Reason.of(cause)));
  }

  private static List<Part> ofEvents(Loss loss, Node node, RuleEdition rules) {
    LossCause cause = Objects.requireNonNull(loss.cause());
    boolean isDeclared = cause.kind() != LossCause.Kind.DID_NOT_ARRIVE;
    Reason reason = isDeclared ? Reason.ofNode(node.name, cause) : ofMissingPieces(node, cause);
    List<Part> parts = new ArrayList<>();
    parts.add(
        new Part(
            null,
            names(loss, rules, node::serves),
            List.of(node.name),
            loss.from(),
            loss.to(),
            reason));
    // Nobody waited for it before it joined, so the others' triggers of that time have been judged.
    if (isDeclared && loss.from() < node.joinedAt) {
      var run = new UnseenRun(loss.from(), loss.to());
      BiConsumer<String, UnseenRun.Triggers> add =
          (name, first) ->
              parts.add(
                  new Part(
                      Ids.of("joined", loss.node(), name),
                      List.of(name),
                      null,
                      first.from(),
                      loss.to(),
                      reason));
      for (InstalledRule rule : rules.rules()) {
        if (node.serves(rule.rule())) {
          run.couldDecide(rule, 0).ifPresent(first -> add.accept(rule.rule().name(), first));
        }
      }
      for (PastRule rule : rules.pastDuring(loss.from(), loss.to())) {
        run.couldDecide(rule).ifPresent(first -> add.accept(rule.name(), first));
      }
    }
    return parts;
  }

  private static Reason ofMissingPieces(Node node, LossCause cause) {
    return node.hasEnded
        ? Reason.ofSilence(node.name)
        : new Reason(
            Cause.NODE_SILENT, "records of " + node.name + " are missing: " + cause.text());
  }

  /** Only a rule whose trigger is recorded after the fact can have lost one. */
  private static List<Part> ofOwed(String what, Loss loss, Node node, List<String> rules) {
    Reason reason = Reason.ofNode(node.name, Objects.requireNonNull(loss.cause()));
    String id = Ids.of(what, loss.node());
    return rules.isEmpty()
        ? List.of()
        : List.of(new Part(id, rules, List.of(node.name), loss.from(), loss.to(), reason));
  }

  /** Any loss may have touched a rule that has ended, since its patterns are not kept. */
  private static List<String> names(Loss loss, RuleEdition rules, Predicate<Rule> touched) {
    return Stream.concat(
            rules.rules().stream().map(InstalledRule::rule).filter(touched).map(Rule::name),
            rules.pastDuring(loss.from(), loss.to()).stream().map(PastRule::name))
        .distinct()
        .toList();
  }
}
