package io.causeline.engine.judge;

import io.causeline.engine.gap.Budget;
import io.causeline.engine.host.Moment;
import io.causeline.engine.host.NodesById;
import io.causeline.engine.loss.Coverage;
import io.causeline.engine.order.Directory;
import io.causeline.engine.order.Graph;

/** Gives a key an empty graph when it first has a question. */
public record GraphMaker(
    Directory directory, NodesById roster, int searchBudget, Budget extensions) {
  private static final int EXTENSIONS_PER_SECOND = 2;
  private static final int EXTENSIONS_SAVED_SECONDS = 10;

  public GraphMaker(Directory directory, NodesById roster, int searchBudget) {
    this(
        directory,
        roster,
        searchBudget,
        new Budget(EXTENSIONS_PER_SECOND, EXTENSIONS_SAVED_SECONDS));
  }

  Graph make(Coverage coverage, Moment moment) {
    return new Graph(directory, roster, coverage, moment, searchBudget, extensions::isRare);
  }
}
