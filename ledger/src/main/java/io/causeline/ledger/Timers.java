package io.causeline.ledger;

/** Runs tasks later, on the ledger's thread. */
interface Timers {
  void after(long nanos, Runnable task);
}
