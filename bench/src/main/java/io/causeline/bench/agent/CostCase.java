package io.causeline.bench.agent;

import io.causeline.bench.agent.app.Continuations;
import io.causeline.bench.agent.app.Hops;
import io.causeline.bench.agent.app.Orders;
import io.causeline.bench.agent.app.Outside;
import io.causeline.bench.agent.app.Pipelines;
import io.causeline.bench.agent.app.Workload;

/** What {@link CostCommand} can time. */
enum CostCase {
  MESSAGE(1),
  TYPED(1),
  PERSISTENT(1),
  CALLBACK(0),
  STAGE(0),
  ASK(2),
  ELEMENT(0),
  TASK(0),
  TASK_AFTER_SEND(0),
  QUEUED_TASK(0),
  QUEUED_RUNNABLE(0),
  READ(0),
  REACTOR_MAP(0),
  REACTOR_FLAT_MAP(0),
  RX_FLAT_MAP(0),
  RX_ZIP(0);

  /** The fewest records that each unit must make. */
  final int records;

  CostCase(int records) {
    this.records = records;
  }

  Workload start() {
    return switch (this) {
      case MESSAGE -> new Hops();
      case TYPED -> new Orders(false);
      case PERSISTENT -> new Orders(true);
      case CALLBACK -> new Continuations().callbacks();
      case STAGE -> new Continuations().stages();
      case ASK -> new Continuations().asks();
      case ELEMENT -> new Continuations().elements();
      case TASK, TASK_AFTER_SEND, QUEUED_TASK, QUEUED_RUNNABLE, READ ->
          new Outside(Outside.Unit.valueOf(name()));
      case REACTOR_MAP, REACTOR_FLAT_MAP, RX_FLAT_MAP, RX_ZIP ->
          new Pipelines(Pipelines.Shape.valueOf(name()));
    };
  }
}
