package io.causeline.monitor;

import io.causeline.api.Refusal;
import io.causeline.api.SetFile;
import io.causeline.engine.host.PastRule;
import io.causeline.ledger.Changes;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.RefusedException;
import io.causeline.ledger.RuleTags;
import io.causeline.ledger.SetCompiler;
import io.causeline.ledger.SetEdit;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.View;
import io.causeline.ledger.migration.OldRules;
import io.causeline.rules.FieldsRead;
import io.causeline.rules.RuleException;
import io.causeline.rules.RuleSet;
import io.causeline.rules.RuleSets;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;

/**
 * Compiles one set's new text with the other sets, and installs it. It blocks until that is done.
 */
final class SetEditor {
  /** An attempt fails only if another set's edit has succeeded, and a cluster has 50 sets. */
  private static final int ATTEMPTS = 50;

  private final Ledger ledger;

  SetEditor(Ledger ledger) {
    this.ledger = ledger;
  }

  StoredRules apply(SetFile file, Changes changes) {
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      // Only a view that is current can say what the file clashes with.
      ledger.latestChange();
      try {
        nameClauses().join();
        return changes.editSet(edit(file, ledger.view()).revertingTo(file.revertsTo())).join();
      } catch (RuleException e) {
        throw Refusal.badInput(String.valueOf(e.getMessage()));
      } catch (CompletionException e) {
        RuntimeException cause = e.getCause() instanceof RuntimeException inner ? inner : e;
        if (!SetEdit.STALE.equals(cause.getMessage())) {
          throw cause;
        }
      }
    }
    throw Refusal.unavailable(SetEdit.STALE);
  }

  private static SetEdit edit(SetFile file, View view) throws RuleException {
    StoredRules installed = view.rules();
    RuleSets next = RuleSets.compile(installed.texts(), file.set(), file.name(), file.text());
    RuleSet own = next.of(file.set());
    if (!file.removes() && own.rules().isEmpty() && own.shown().isEmpty()) {
      throw Refusal.badInput(
          file.name() + " holds no rule; to remove all rules, use 'rules clear'");
    }
    requireToCompileAsStored(installed, file);
    return edit(file.set(), Map.of(file.set(), file.text()), next, view, file.restartOthers());
  }

  /** For texts that a recovery gave up. They are compiled together, since a rule may have moved. */
  static SetCompiler compiler(boolean restartOthers) {
    return (texts, view) -> {
      Map<String, String> all = new HashMap<>(view.rules().texts());
      all.putAll(texts);
      all.values().removeIf(String::isEmpty);
      try {
        return edit(
            Collections.min(texts.keySet()), texts, RuleSets.compile(all), view, restartOthers);
      } catch (RuleException | Refusal e) {
        throw new RefusedException(String.valueOf(e.getMessage()));
      }
    };
  }

  /** {@code texts} has every set that changes, and {@code first} is one of them. */
  private static SetEdit edit(
      String first, Map<String, String> texts, RuleSets next, View view, boolean restartOthers) {
    StoredRules installed = view.rules();
    // Before the first node joins, no rule has anything to forget.
    if (!restartOthers && !(view.roster().isEmpty() && view.counts().isEmpty())) {
      refuseToDisturb(first, texts.keySet(), installed, next);
    }
    Map<String, RuleTags> tags = new HashMap<>();
    next.bySet()
        .forEach(
            (set, its) ->
                its.rules()
                    .forEach(
                        rule ->
                            tags.put(
                                rule.name(), new RuleTags(set, rule.labels(), rule.shadow()))));
    Map<String, String> alongside = new HashMap<>(texts);
    Set<String> off =
        installed.rules().stream()
            .filter(rule -> !rule.on())
            .map(StoredRules.Installed::name)
            .collect(Collectors.toSet());
    return new SetEdit(
        first,
        Objects.requireNonNull(alongside.remove(first)),
        definitions(next),
        tags,
        installed.versionsBeside(first),
        FieldsRead.added(installed.texts(), off, next),
        alongside);
  }

  /** Monitors take the sets by name, while an edit takes its own last so that it gets the blame. */
  private static void requireToCompileAsStored(StoredRules installed, SetFile file)
      throws RuleException {
    Map<String, String> texts = new HashMap<>(installed.texts());
    texts.put(file.set(), file.text());
    texts.remove(file.set(), "");
    if (texts.size() > 1) {
      RuleSets.compile(texts);
    }
  }

  private static void refuseToDisturb(
      String set, Set<String> edited, StoredRules installed, RuleSets next) {
    Map<String, List<String>> disturbed;
    try {
      disturbed = RuleSets.compile(installed.texts()).disturbedBy(set, next);
    } catch (RuleException notBeingChecked) {
      return;
    }
    disturbed.keySet().removeAll(edited);
    if (!disturbed.isEmpty()) {
      String rules =
          disturbed.entrySet().stream()
              .map(it -> it.getKey() + " (" + String.join(", ", it.getValue()) + ")")
              .collect(Collectors.joining(", "));
      throw Refusal.badInput(
          "this changes what is hashed, which binds every set, so rules of other sets would forget"
              + " what they have seen, under a gap: "
              + rules
              + ". If their owners agree, add --restart-others, or restartOthers=true in the API");
    }
  }

  /** Makes changes that a recovery gave up. Of several edits of one set, the latest counts. */
  CompletableFuture<Void> applyGivenUp(List<String> ids, boolean restartOthers, Changes changes) {
    Map<String, String> texts = new HashMap<>();
    StoredFindings stored = ledger.archive().proven();
    for (var page = stored.givenUp("");
        !page.isEmpty();
        page = stored.givenUp(page.get(page.size() - 1).id())) {
      page.stream()
          .filter(it -> it.text() != null && ids.contains(it.id()))
          .forEach(it -> texts.put(it.made().set(), it.text()));
    }
    return changes.applyGivenUp(
        ids, texts.isEmpty() ? null : compiler(restartOthers).compile(texts, ledger.view()));
  }

  CompletableFuture<Void> nameClauses() {
    return OldRules.nameClauses(ledger, SetEditor::compiled);
  }

  private static Optional<List<StoredRules.Definition>> compiled(StoredRules stored) {
    try {
      return Optional.of(definitions(RuleSets.compile(stored.texts())));
    } catch (RuleException notBeingChecked) {
      return Optional.empty();
    }
  }

  private static List<StoredRules.Definition> definitions(RuleSets sets) {
    return sets.all().rules().stream()
        .map(
            rule ->
                new StoredRules.Definition(
                    rule.name(),
                    rule.fingerprint(),
                    rule.clauseFingerprints(),
                    PastRule.unorderedReaches(rule)))
        .toList();
  }
}
