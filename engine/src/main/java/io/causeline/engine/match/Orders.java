package io.causeline.engine.match;

import io.causeline.engine.log.Graph;
import io.causeline.engine.order.Causes;
import io.causeline.engine.order.Effects;
import io.causeline.engine.order.Obstacle;
import io.causeline.engine.order.Search;

/** One thread's ways of asking how events are ordered. */
record Orders(Graph graph, Search search, Causes causes, Effects effects) {
  Obstacle takeObstacle() {
    Obstacle ofSearch = search.takeObstacle();
    Obstacle ofCauses = causes.takeObstacle();
    return ofSearch == Obstacle.NONE ? ofCauses : ofSearch;
  }
}
