package io.causeline.ledger;

/** Runs tasks later, on the ledger's thread. */
public interface DelayedTasks {
  void after(long nanos, Runnable task);
}
