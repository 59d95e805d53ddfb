package io.causeline.engine.judge;

import io.causeline.engine.loss.Coverage;
import io.causeline.engine.order.Directory;
import io.causeline.engine.order.Graph;
import io.causeline.engine.order.Moment;
import io.causeline.engine.order.Roster;

/** Gives a key an empty graph when it first has a question. */
public record GraphMaker(Directory directory, Roster roster, int searchBudget) {
  Graph make(Coverage coverage, Moment moment) {
    return new Graph(directory, roster, coverage, moment, searchBudget);
  }
}
