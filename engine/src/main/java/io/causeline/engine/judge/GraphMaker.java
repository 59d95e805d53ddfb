package io.causeline.engine.judge;

import io.causeline.engine.loss.Coverage;
import io.causeline.engine.order.Graph;
import io.causeline.engine.order.Moment;

/** Gives a key an empty graph when it first has a question. */
@FunctionalInterface
public interface GraphMaker {
  Graph make(Coverage coverage, Moment moment);
}
