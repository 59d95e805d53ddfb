package io.causeline.engine.slice;

import io.causeline.engine.host.RuleEdition;
import io.causeline.engine.slice.Mesh.Kind;
import io.causeline.engine.slice.Mesh.Message;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The product's way: pieces go to the slice's owner, which then asks earlier slices in turn. */
final class BySlice extends Division {
  private static final int WORTH_ASKING = 32;

  private final boolean exhaustive;
  private final Map<Integer, List<Message>> gathered = new HashMap<>();

  /** For each slice whose cells are held back, how far back it has asked. */
  private final Map<Integer, Integer> slicesBack = new HashMap<>();

  /** Unless it is exhaustive, it stops asking when {@link WitnessExchange} would. */
  BySlice(Mesh mesh, RuleEdition rules, boolean exhaustive) {
    super(mesh, rules);
    this.exhaustive = exhaustive;
  }

  @Override
  void begin(int slice, List<Held> own) {
    ByteWriter pieces = write(own);
    for (int holder = 0; holder < Math.min(COPIES, mesh.size); holder++) {
      mesh.send((slice + holder) % mesh.size, holder == 0 ? Kind.PIECES : Kind.COPY, slice, pieces);
    }
  }

  @Override
  boolean tryToHandle(Message message) {
    int slice = message.slice();
    if (message.kind() == Kind.PIECES) {
      gather(message);
    } else if (message.kind() == Kind.ASK) {
      ByteReader in = read(message);
      int wanted = in.count();
      if (linked.isEmpty() || linked.lastKey() < wanted) {
        return false;
      }
      Linked share = linked.get(wanted);
      ByteWriter out = new ByteWriter(4096);
      new OpenWitnesses.Asked(in).reply(share.records(), share.keysOfUnreceived(), out);
      mesh.send(message.from(), Kind.ANSWER, slice, out);
    } else if (message.kind() == Kind.ANSWER) {
      OpenWitnesses open = linked.get(slice).open();
      int found = open.takeReply(read(message), linked.get(slice).cells());
      goOn(slice, found >= Math.max(WORTH_ASKING, open.size() / 8));
    }
    return true;
  }

  private void gather(Message message) {
    int slice = message.slice();
    gathered.computeIfAbsent(slice, unused -> new ArrayList<>()).add(message);
    if (gathered.get(slice).size() == mesh.size) {
      List<Held> pieces = new ArrayList<>();
      for (Message part : gathered.remove(slice)) {
        for (ByteReader in = read(part); in.remaining() > 0; ) {
          byte[] batch = in.blob();
          pieces.add(new Held(BatchHeader.read(batch), batch));
        }
      }
      link(slice, pieces, 4 * SLICES_BACK_MAX / mesh.size + 2);
      slicesBack.put(slice, 0);
      goOn(slice, true);
      retryEarly();
    }
  }

  private void goOn(int slice, boolean gains) {
    Linked share = linked.get(slice);
    int back = slicesBack.get(slice);
    boolean asks =
        exhaustive ? share.open().size() > 0 : gains && share.open().size() >= WORTH_ASKING;
    if (asks && back < Math.min(slice, SLICES_BACK_MAX)) {
      slicesBack.put(slice, back + 1);
      ByteWriter out = new ByteWriter(64 + 32 * share.open().size()).varint(slice - back - 1);
      share.open().writeRequest(out);
      mesh.send((slice - back - 1) % mesh.size, Kind.ASK, slice, out);
    } else {
      slicesBack.remove(slice);
      sendCells(slice, share, List.of(share.open().lateReceives()), back);
    }
  }

  @Override
  boolean isDone(int slice) {
    return !slicesBack.containsKey(slice);
  }

  @Override
  int cellMessages() {
    return 1;
  }
}
