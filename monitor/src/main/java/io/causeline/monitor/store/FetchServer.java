package io.causeline.monitor.store;

import io.causeline.engine.pieces.Piece;
import io.causeline.monitor.peer.Counters;
import io.causeline.monitor.peer.Surroundings;
import io.causeline.monitor.peer.Topic;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** Answers the other monitors' fetches, and this one's own that are meant for the spools. */
public final class FetchServer {
  private final Surroundings around;
  private final PieceStore store;
  private final Spools spools;
  private final Executor reader;

  /** The agents that are connected here. */
  public interface Spools {
    boolean isConnected(int node);

    /**
     * Sees to it that the agent sends its pieces of a slice, again if need be. It returns false if
     * the agent no longer has them.
     */
    boolean request(int node, long slice, LongSupplier notBefore);
  }

  /** {@code reader} runs tasks that may wait for the disk, and may drop them. */
  public FetchServer(Surroundings around, PieceStore store, Spools spools, Executor reader) {
    this.around = around;
    this.store = store;
    this.spools = spools;
    this.reader = reader;
  }

  /** Call it on the thread that runs the intake. */
  public void serve(String asker, Fetch fetch) {
    if (store.hasShelved(fetch.slice())) {
      store.noteWanted(fetch.slice());
      var later = new Fetch.Answer(fetch.slice(), false, List.of(), true);
      around.links().send(asker, Topic.FETCH_ANSWERED, later.encode());
      return;
    } else if (store.isLoading(fetch.slice()) || around.links().isBackedUp(asker)) {
      return;
    }
    List<Integer> beyondSpools = new ArrayList<>();
    for (Fetch.Wanted wanted : fetch.fromSpools() ? fetch.nodes() : List.<Fetch.Wanted>of()) {
      if (spools.isConnected(wanted.node())
          && !spools.request(wanted.node(), fetch.slice(), () -> notBefore(fetch, wanted))) {
        beyondSpools.add(wanted.node());
      }
    }
    reader.execute(
        () -> {
          boolean nothing = sendPieces(asker, fetch) == 0;
          var answer = new Fetch.Answer(fetch.slice(), nothing, beyondSpools, false);
          around.links().send(asker, Topic.FETCH_ANSWERED, answer.encode());
        });
  }

  /** An asker that has lost its disk does not know where the slice begins. */
  private long notBefore(Fetch fetch, Fetch.Wanted wanted) {
    return wanted.notBefore() > 0
        ? wanted.notBefore()
        : Fetcher.nextBatches(store.index(), fetch.slice(), Set.of(wanted.node()))
            .getOrDefault(wanted.node(), 0L);
  }

  private int sendPieces(String asker, Fetch fetch) {
    Map<Integer, Fetch.Wanted> wanted = new HashMap<>();
    fetch.nodes().forEach(node -> wanted.put(node.node(), node));

    int sent = 0;
    for (Piece piece : store.index().bearingOn(fetch.slice())) {
      Fetch.Wanted node = wanted.get(piece.header().node());
      if (node == null || node.held().contains(piece.header().number())) {
        continue;
      }
      byte[] batch = piece.bytes();
      if (batch == null) {
        store.index().forget(piece.header());
      } else {
        around.links().send(asker, Topic.FETCHED_PIECE, batch);
        around.counters().add(Counters.Count.BATCHES_SERVED);
        sent++;
      }
    }
    return sent;
  }
}
