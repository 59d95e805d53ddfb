package io.causeline.engine.gap;

import io.causeline.engine.host.InstalledRule;
import io.causeline.engine.loss.Loss;
import io.causeline.engine.plan.Slot;
import io.causeline.report.Cause;
import io.causeline.rules.Rule;
import io.causeline.wire.LossCause;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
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
  record Node(String name, long joinedAt, boolean hasEnded) {}

  private LossGaps() {}

  static List<Part> of(Loss loss, Node node, List<InstalledRule> installed) {
    return switch (loss.hides()) {
      case EVENTS ->
          loss.node() == Loss.PEER ? ofPeer(loss, installed) : ofEvents(loss, node, installed);
      case OWED -> ofOwed("owed", loss, node, names(installed, it -> Slot.mayBeOwed(it.trigger())));
      case OWED_RECEIVES ->
          ofOwed("replies", loss, node, names(installed, it -> Slot.namesReceives(it.trigger())));
      // The others hide no trigger, or are a partition's own and come as Unjudged.
      default -> List.of();
    };
  }

  /** {@link LeftPeers} follows a peer that no node knows any more. */
  private static List<Part> ofPeer(Loss loss, List<InstalledRule> installed) {
    LossCause cause = Objects.requireNonNull(loss.cause());
    return cause.kind() == LossCause.Kind.PEER_LEFT_BEHIND
        ? List.of()
        : List.of(
            new Part(
                null,
                names(installed, any -> true),
                null,
                loss.from(),
                loss.to(),
                Reason.of(cause)));
  }

  private static List<Part> ofEvents(Loss loss, Node node, List<InstalledRule> installed) {
    LossCause cause = Objects.requireNonNull(loss.cause());
    boolean isDeclared = cause.kind() != LossCause.Kind.DID_NOT_ARRIVE;
    Reason reason = isDeclared ? Reason.ofNode(node.name, cause) : ofMissingPieces(node, cause);
    List<Part> parts = new ArrayList<>();
    parts.add(
        new Part(
            null,
            names(installed, any -> true),
            List.of(node.name),
            loss.from(),
            loss.to(),
            reason));
    // Nobody waited for it before it joined, so the others' triggers of that time have been judged.
    for (InstalledRule rule :
        isDeclared && loss.from() < node.joinedAt ? installed : List.<InstalledRule>of()) {
      String name = rule.rule().name();
      String id = Ids.of("joined", loss.node(), name);
      new UnseenRun(loss.from(), loss.to())
          .couldDecide(rule, 0)
          .ifPresent(
              first ->
                  parts.add(new Part(id, List.of(name), null, first.from(), loss.to(), reason)));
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

  private static List<String> names(List<InstalledRule> installed, Predicate<Rule> touched) {
    return installed.stream().map(InstalledRule::rule).filter(touched).map(Rule::name).toList();
  }
}
