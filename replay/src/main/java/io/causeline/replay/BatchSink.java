package io.causeline.replay;

import java.util.List;

/** Takes a run in the form that agents send it. Nodes are numbered from 1. */
@FunctionalInterface
public interface BatchSink {
  /** Takes one batch from each node; they have now sent everything through {@code watermark}. */
  void accept(List<byte[]> batches, long watermark);
}
