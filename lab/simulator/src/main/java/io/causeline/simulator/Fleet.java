package io.causeline.simulator;

import io.causeline.truth.TruthLog;
import java.util.List;

/** What a simulator's process needs of the run that it is part of. */
public interface Fleet {
  /** For a run with no collector. The logs stay where they are written. */
  Fleet NONE =
      new Fleet() {
        @Override
        public void ship(int node, TruthLog log) {}

        @Override
        public void misses(List<Integer> places) {}

        @Override
        public void started() {}

        @Override
        public List<Integer> lostProcesses() {
          return List.of();
        }
      };

  /** Copies a node's log to the collector from now on, as it grows. */
  void ship(int node, TruthLog log);

  /** These have not answered for long. They, or this machine, will be counted as lost. */
  void misses(List<Integer> places);

  /** The load begins. From now on a short silence means that this machine is lost. */
  void started();

  /** The places of those that have vanished, in the order in which they did. */
  List<Integer> lostProcesses();
}
