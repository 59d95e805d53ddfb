package io.causeline.truth;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The logs of all the nodes of one run, in order of node number. */
public record Truth(List<NodeLog> nodes, List<WitnessedLoss> lostMachines) {

  public static Truth open(Path folder) throws IOException {
    List<NodeLog> nodes = new ArrayList<>();
    for (Path file : files(folder)) {
      nodes.add(NodeLog.open(file));
    }
    if (nodes.isEmpty()) {
      throw new IOException(folder + " holds no ground-truth log");
    }
    return checked(nodes, WitnessedLoss.readAll(folder));
  }

  /** Reads back logs made by {@link TruthLog#inMemory}. */
  public static Truth of(List<TruthLog> logs) throws IOException {
    List<NodeLog> nodes = new ArrayList<>();
    for (TruthLog log : logs) {
      ByteBuffer bytes = log.bytesInMemory();
      nodes.add(new NodeLog("The log in memory", bytes.capacity(), false, bytes));
    }
    return checked(nodes, List.of());
  }

  public static Path file(Path folder, int node) {
    return folder.resolve("node-" + node + Format.SUFFIX);
  }

  /** While this file exists, the log beside it may lack the last things that its node did. */
  public static Path cutMark(Path log) {
    return log.resolveSibling(log.getFileName() + ".cut");
  }

  /** The node logs in a folder. */
  public static List<Path> files(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      throw new IOException(folder + " is not a folder");
    }
    try (Stream<Path> all = Files.list(folder)) {
      return all.filter(file -> file.toString().endsWith(Format.SUFFIX)).sorted().toList();
    }
  }

  public Schema schema() {
    return nodes.get(0).schema();
  }

  /** Yields each node's events in their order, a send before its receives, otherwise by time. */
  public void forEachInCausalOrder(Consumer<TruthEvent> consumer) {
    new CausalMerge(nodes).run(consumer);
  }

  private static Truth checked(List<NodeLog> nodes, List<WitnessedLoss> lostMachines)
      throws IOException {
    nodes.sort(Comparator.comparingInt(NodeLog::number));
    for (int i = 1; i < nodes.size(); i++) {
      NodeLog one = nodes.get(i - 1);
      NodeLog other = nodes.get(i);
      if (one.number() == other.number()
          || !one.schema().messages().equals(other.schema().messages())
          || !one.schema().kinds().equals(other.schema().kinds())) {
        throw new IOException(
            "The logs of " + one.name() + " and " + other.name() + " are not from one run");
      }
    }
    return new Truth(List.copyOf(nodes), lostMachines);
  }
}
