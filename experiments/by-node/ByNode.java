package io.causeline.engine.slice;

import io.causeline.engine.host.RuleEdition;
import io.causeline.engine.slice.Mesh.Kind;
import io.causeline.engine.slice.Mesh.Message;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Stamp;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The other way: each process links its own nodes' pieces, and witnesses cross in rounds. */
final class ByNode extends Division {
  /** A walk by slice gives up after as many causes. */
  private static final int ROUNDS_MAX = 32;

  private static final class Open {
    final Witnessing witnessing;
    int rounds;
    int answersAwaited;
    int receivesAwaited;

    Open(Witnessing witnessing, int processes) {
      this.witnessing = witnessing;
      receivesAwaited = processes;
    }
  }

  private final Map<Integer, Open> open = new HashMap<>();

  ByNode(Mesh mesh, RuleEdition rules) {
    super(mesh, rules);
  }

  private int ownerOf(long record) {
    return Stamp.node(record) % mesh.size;
  }

  @Override
  void begin(int slice, List<Held> own) {
    ByteWriter pieces = write(own);
    for (int holder = 1; holder < Math.min(COPIES, mesh.size); holder++) {
      mesh.send((mesh.self + holder) % mesh.size, Kind.COPY, slice, pieces);
    }
    Open share = new Open(new Witnessing(link(slice, own, 4 * SLICES_BACK_MAX)), mesh.size);
    open.put(slice, share);
    ByteWriter[] receives = share.witnessing.takeReceives(mesh.size, this::ownerOf);
    for (int peer = 0; peer < mesh.size; peer++) {
      mesh.send(peer, Kind.RECEIVES, slice, receives[peer]);
    }
    ask(slice, share);
    retryEarly();
  }

  private void ask(int slice, Open share) {
    ByteWriter[] questions = share.witnessing.questions(mesh.size, this::ownerOf);
    for (int peer = 0; peer < mesh.size && share.rounds < ROUNDS_MAX; peer++) {
      if (questions[peer].size() > 0) {
        share.answersAwaited++;
        mesh.send(peer, Kind.ASK, slice, questions[peer]);
      }
    }
    share.rounds += share.answersAwaited > 0 ? 1 : 0;
  }

  private Collection<Linked> latestFirst(int slice, boolean withItself) {
    return linked.subMap(slice - SLICES_BACK_MAX, true, slice, withItself).descendingMap().values();
  }

  @Override
  boolean tryToHandle(Message message) {
    int slice = message.slice();
    if (message.kind() == Kind.COPY) {
      return true;
    } else if (linked.isEmpty() || linked.lastKey() < slice) {
      return false;
    } else if (message.kind() == Kind.ASK) {
      Collection<Linked> shares = List.copyOf(latestFirst(slice, true));
      mesh.send(message.from(), Kind.ANSWER, slice, Witnessing.answer(read(message), shares));
      return true;
    }
    Open share = open.get(slice);
    if (message.kind() == Kind.RECEIVES) {
      share.witnessing.addReceives(read(message), List.copyOf(latestFirst(slice, false)));
      share.receivesAwaited--;
    } else {
      share.witnessing.addAnswer(read(message));
      if (--share.answersAwaited == 0) {
        share.witnessing.endRound();
        ask(slice, share);
      }
    }
    if (share.answersAwaited == 0 && share.receivesAwaited == 0) {
      open.remove(slice);
      share.witnessing.writeReceivesIntoCells();
      sendCells(slice, linked.get(slice), List.of(share.witnessing.late), share.rounds);
    }
    return true;
  }

  @Override
  boolean isDone(int slice) {
    return !open.containsKey(slice);
  }

  @Override
  int cellMessages() {
    return mesh.size;
  }
}
