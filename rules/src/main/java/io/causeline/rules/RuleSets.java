package io.causeline.rules;

import io.causeline.rules.RuleException.Problem;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The rule files of one cluster, compiled together. Each means what it would alone, except that
 * every {@code hash} binds them all.
 *
 * @param bySet by the sets' names, in their order
 */
public record RuleSets(Map<String, RuleSet> bySet) {
  /** Compiles the texts of sets, given by their names. */
  public static RuleSets compile(Map<String, String> texts) throws RuleException {
    return compile(texts, "", "", "");
  }

  /**
   * The same with one set's text replaced. A clash is blamed on that text.
   *
   * @param fileName only for messages
   * @param text empty to remove the set
   */
  public static RuleSets compile(
      Map<String, String> installed, String set, String fileName, String text)
      throws RuleException {
    Map<String, String> texts = new LinkedHashMap<>(new TreeMap<>(installed));
    texts.remove(set);
    if (!text.isEmpty()) {
      texts.put(set, text);
    }
    Map<String, RuleCompiler> files = new LinkedHashMap<>();
    for (var each : texts.entrySet()) {
      String name = each.getKey().equals(set) ? fileName : "the set " + each.getKey();
      files.put(each.getKey(), new RuleCompiler(new Source(name, each.getValue())));
    }
    requireRoom(texts.values(), fileName);

    Map<String, Hashing> hashings = new TreeMap<>();
    files.forEach((name, file) -> hashings.put(name, file.ownHashing()));
    Map<String, RuleSet> compiled = new TreeMap<>();
    for (var each : files.entrySet()) {
      RuleSet rules = compileUnder(hashings, each.getKey(), each.getValue());
      new SetClashes(each.getValue(), rules).refuse(compiled);
      compiled.put(each.getKey(), rules);
    }
    return new RuleSets(compiled);
  }

  private static void requireRoom(Collection<String> texts, String fileName) throws RuleException {
    if (texts.size() > Limits.SETS) {
      throw new RuleException(fileName, 1, 1, "a cluster has at most " + Limits.SETS + " sets");
    }
    long bytes = texts.stream().mapToLong(it -> it.getBytes(StandardCharsets.UTF_8).length).sum();
    if (texts.size() > 1 && bytes > Limits.FILE_BYTES) {
      throw new RuleException(
          fileName, 1, 1, "all sets together have more than " + Limits.FILE_BYTES / 1024 + " KiB");
    }
  }

  private static RuleSet compileUnder(Map<String, Hashing> hashings, String set, RuleCompiler file)
      throws RuleException {
    try {
      return file.compileUnder(Objects.requireNonNull(hashings.get(set)).with(hashings.values()));
    } catch (RuleException refused) {
      List<String> foreign = new ArrayList<>();
      hashings.forEach(
          (name, its) -> {
            if (!name.equals(set)) {
              Stream.concat(its.fields().stream(), its.actorKinds().stream())
                  .forEach(hashed -> foreign.add("the set " + name + " hashes '" + hashed + "'"));
            }
          });
      throw new RuleException(refused.problems().stream().map(it -> noting(foreign, it)).toList());
    }
  }

  /** The file's author cannot see why a value is hashed if another set says so. */
  private static Problem noting(List<String> foreignHashes, Problem problem) {
    if (foreignHashes.isEmpty() || !problem.cause().contains("hashed")) {
      return problem;
    }
    String cause = problem.cause() + " (" + String.join(", ", foreignHashes) + ")";
    return new Problem(problem.file(), problem.line(), problem.column(), cause);
  }

  /** The rules of one set, which are none if there is no such set. */
  public RuleSet of(String set) {
    return bySet.getOrDefault(set, RuleSet.EMPTY);
  }

  /** All sets as one file, which is how monitors and agents see them. */
  public RuleSet all() {
    Collection<RuleSet> sets = bySet.values();
    return new RuleSet(
        sets.stream().flatMap(it -> it.shown().stream()).distinct().toList(),
        sets.stream().flatMap(it -> it.kinds().stream()).distinct().toList(),
        Hashing.NONE.with(sets.stream().map(RuleSet::hashing).toList()),
        sets.stream().flatMap(it -> it.rules().stream()).toList());
  }

  /**
   * By set, the rules of other sets whose values an edit of one set would hash in another way. What
   * they remember could then not be compared with what comes. Their {@code show} lines are listed
   * too.
   */
  public Map<String, List<String>> disturbedBy(String editedSet, RuleSets next) {
    // While any kind is hashed, agents hide other actors' ids too, and any rule may need those.
    boolean idsChange = idScheme() != next.idScheme();
    Map<String, List<String>> disturbed = new TreeMap<>();
    bySet.forEach(
        (set, before) -> {
          List<String> kept = next.of(set).rules().stream().map(Rule::fingerprint).toList();
          List<String> names = new ArrayList<>();
          before.rules().stream()
              .filter(rule -> idsChange || !kept.contains(rule.fingerprint()))
              .forEach(rule -> names.add(rule.name()));
          Hashing after = next.of(set).hashing();
          before.shown().stream()
              .filter(path -> before.hashing().hidesField(path) != after.hidesField(path))
              .forEach(path -> names.add("show " + path));
          if (!set.equals(editedSet) && !names.isEmpty()) {
            disturbed.put(set, names);
          }
        });
    return disturbed;
  }

  private long idScheme() {
    return all().capturePlan(0).idScheme(0);
  }
}
