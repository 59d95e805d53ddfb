package io.causeline.ledger.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.causeline.ledger.Codec;
import io.causeline.ledger.Format;
import io.causeline.ledger.Member;
import io.causeline.ledger.Series;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.View;
import io.causeline.ledger.Views;
import io.causeline.ledger.disk.NativeLibraries;
import io.causeline.ledger.group.Proposal;
import io.causeline.ledger.group.Voter;
import io.causeline.ledger.layout.Command;
import io.causeline.ledger.raft.FindingsSplitter;
import io.causeline.ledger.raft.LateGaps;
import io.causeline.ledger.service.CurrentArchive;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.report.PeerNews;
import io.causeline.wire.Sighting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.FileUtils;
import org.rocksdb.RocksDBException;

/**
 * The real {@link Store} on a real database, for the simulation, which models only Raft. Each write
 * is an entry in the stored format. It is in the ledger's package, since the store is not public.
 */
public final class SimStore implements AutoCloseable {
  private static final Voter NOBODY = new Voter("", "", "");

  private final Path dir;
  private final Store store;
  private final List<Member> members;
  private final LateGaps lateGaps = new LateGaps();
  private long generation;
  private long entries;

  /** What the leader puts in its entries. */
  public long listeningSince;

  public int format = Format.CURRENT;

  public SimStore(List<Member> members) {
    this.members = members;
    try {
      dir = Files.createTempDirectory("causeline-sim");
      // Tests run in several JVMs at once, and each unpacks the libraries anew.
      NativeLibraries.loadFrom(
          Path.of("target", "native", Long.toString(ProcessHandle.current().pid()))
              .toAbsolutePath());
      store = new Store(dir, true);
    } catch (IOException | RocksDBException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Starts the cluster, or starts it again as {@code monitors recover} does, skipping node ids. */
  public void found(boolean recovered, long time) {
    store.beginGeneration(
        new Proposal(1, ++generation, NOBODY, List.of(), 0, Set.of(), List.of(), recovered, false),
        members,
        time);
  }

  public View view() {
    return store.summary().view();
  }

  public static View withHealth(View state, View.Health health) {
    return Views.join(state, state, state, state, health);
  }

  public static View beforeCatchingUp(List<Member> members) {
    return new Views(members).current();
  }

  public List<StoredFindings.Change<Record>> changesAfter(long sequence) {
    return store.query(archive -> archive.changesAfter(sequence, Integer.MAX_VALUE));
  }

  public StoredFindings archive() {
    return new CurrentArchive(store::query, meanwhile -> {});
  }

  public void submit(Findings findings, long time) {
    FindingsSplitter.Commands commands = FindingsSplitter.split(findings);
    apply(Stream.concat(commands.reports().stream(), commands.rest().stream()).toList(), time);
  }

  public void notePeers(PeerNews news, long time) {
    apply(new Command.NotePeers(news), time);
  }

  public void peerGone(List<Gap> closed, long time) {
    apply(List.of(Codec.write(new Command.PeerGone(closed))), time);
  }

  /** Does as the leader does with findings that have been too long on their way. */
  public boolean refuses(Findings findings, Series series, long goodThrough, long time) {
    if (lateGaps.areLate(goodThrough, time)) {
      series.refuse();
    }
    if (series.isRefused()) {
      apply(FindingsSplitter.split(findings).reports(), time);
    }
    return series.isRefused();
  }

  /** Submits findings with a field renamed throughout, so that the store refuses them. */
  public void submitWithout(String field, Findings findings, long time) {
    String json = new String(Codec.write(new Command.Submit(findings)), UTF_8);
    apply(List.of(json.replace('"' + field + "\":", "\"spoilt\":").getBytes(UTF_8)), time);
  }

  public void dismiss(String monitor, long time) {
    apply(new Command.Dismiss(monitor), time);
  }

  public void applyRules(String text, List<StoredRules.Definition> rules, long time) {
    apply(new Command.ApplyRules(text, rules), time);
  }

  public void registerNode(String run, String name, long keyPrint, long begunAt, long time) {
    apply(new Command.RegisterNode(run, name, keyPrint, begunAt, null), time);
  }

  public void setNodeStatus(int node, NodeState.Status status, long since, long time) {
    apply(new Command.SetNodeStatus(node, status, since), time);
  }

  public void addToCatalog(List<Sighting> sightings, long time) {
    apply(new Command.AddToCatalog(sightings), time);
  }

  public void flag(List<Gap> gaps, long through, long time) {
    apply(new Command.Flag(gaps, through), time);
  }

  public void noteLate(int node, long since, long time) {
    apply(new Command.NoteLate(node, since), time);
  }

  public void noteReaches(Map<Integer, Long> bySerial, long time) {
    apply(new Command.NoteReaches(bySerial), time);
  }

  public void keepShown(List<Gap> parts, View shownIn, long time) {
    apply(Command.KeepShown.of(parts, shownIn), time);
  }

  public void forgetNodes(List<Integer> nodes, long time) {
    apply(new Command.Expire(List.of(), List.of(), nodes), time);
  }

  public void assign(List<String> workers, long time) {
    apply(new Command.Assign(workers), time);
  }

  public void advanceCursor(String consumer, long sequence, long time) {
    apply(new Command.AdvanceCursor(consumer, sequence), time);
  }

  @Override
  public void close() {
    store.close();
    try {
      FileUtils.deleteFully(dir);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void apply(Command command, long time) {
    apply(List.of(Codec.write(command)), time);
  }

  private void apply(List<byte[]> commands, long time) {
    byte[] json =
        Entries.entry(time, listeningSince, List.of(Entries.batch(1, ++entries, commands)));
    if (format != Format.CURRENT) {
      json = new String(json, UTF_8).replaceFirst("\\d+", "" + format).getBytes(UTF_8);
    }
    var data =
        StateMachineLogEntryProto.newBuilder().setLogData(UnsafeByteOperations.unsafeWrap(json));
    store.apply(LogEntryProto.newBuilder().setIndex(entries).setStateMachineLogEntry(data).build());
    lateGaps.follow(view());
  }
}
