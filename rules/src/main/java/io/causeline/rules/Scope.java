package io.causeline.rules;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** The variables that one part of a rule can name. The scopes of a rule share one numbering. */
final class Scope {
  /**
   * @param hashed whether its values are keyed hashes
   * @param uses every place where it is written
   */
  record Variable(int index, String name, boolean hashed, List<Token> uses) {}

  private final List<Variable> ofRule;
  private final Map<String, Variable> visible;
  private final int firstOwn;

  Scope() {
    this(new ArrayList<>(), Map.of());
  }

  private Scope(List<Variable> ofRule, Map<String, Variable> inherited) {
    this.ofRule = ofRule;
    this.visible = new LinkedHashMap<>(inherited);
    this.firstOwn = ofRule.size();
  }

  /** A scope that sees this one's variables, and whose own stay inside it. */
  Scope inner() {
    return new Scope(ofRule, visible);
  }

  /** Records a use, which introduces the variable if it is the first. */
  Variable bind(Token use, boolean hashed) {
    Variable variable = visible.get(use.getText());
    if (variable == null) {
      variable = new Variable(ofRule.size(), use.getText(), hashed, new ArrayList<>());
      ofRule.add(variable);
      visible.put(variable.name(), variable);
    }
    variable.uses().add(use);
    return variable;
  }

  @Nullable Variable find(String name) {
    return visible.get(name);
  }

  Variable get(int index) {
    return ofRule.get(index);
  }

  /** The variables introduced in this scope. */
  List<Variable> own() {
    return visible.values().stream().filter(variable -> variable.index() >= firstOwn).toList();
  }

  List<String> names(Collection<Integer> indexes) {
    return indexes.stream().map(index -> get(index).name()).toList();
  }

  /** The names of all the rule's variables, by index. */
  List<String> allNames() {
    return ofRule.stream().map(Variable::name).toList();
  }
}
