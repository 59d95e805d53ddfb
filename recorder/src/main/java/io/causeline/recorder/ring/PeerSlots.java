package io.causeline.recorder.ring;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.causeline.recorder.base.Memory;
import io.causeline.wire.Notice;
import io.causeline.wire.Notice.Peer.Change;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The names of a node's peers with no agent, in its {@link Segment}. The application fills a free
 * slot and later says how its peer ended. The sender then frees it.
 */
final class PeerSlots {
  private static final int SLOTS = 1024;

  /** A state, a length and a name. */
  private static final int SLOT_WORDS = 24;

  private static final int NAME_BYTES = (SLOT_WORDS - 2) * Long.BYTES;
  static final int WORDS = SLOTS * SLOT_WORDS;

  /** Any other state is the ordinal of a {@link Change}, plus one. */
  private static final int FREE = 0;

  /** All peers that find no room share the last slot. Nobody can see that one go. */
  private static final int SHARED = SLOTS - 1;

  private static final String SHARED_NAME = "unnamed-peers";

  private final int start;

  /** The application's. */
  private final Map<String, Integer> slotByName = new HashMap<>();

  PeerSlots(int start) {
    this.start = start;
  }

  synchronized void note(Memory memory, String name, Change change) {
    Integer slot = slotByName.get(name);
    if (change == Change.MET && slot == null) {
      slotByName.put(name, fill(memory, name));
    } else if (change != Change.MET && slot != null) {
      slotByName.remove(name);
      if (slot != SHARED) {
        memory.setVolatile(at(slot), stateOf(change));
      } else if (!slotByName.containsValue(SHARED)) {
        memory.setVolatile(at(SHARED), stateOf(Change.LEFT_BEHIND));
      }
    }
  }

  private int fill(Memory memory, String name) {
    int slot = 0;
    while (slot < SHARED && memory.getVolatile(at(slot)) != FREE) {
      slot++;
    }
    Losses.write(memory, at(slot) + 1, shortened(slot == SHARED ? SHARED_NAME : name));
    memory.setVolatile(at(slot), stateOf(Change.MET));
    return slot;
  }

  /** A name ends with the number of the peer's run. */
  private static byte[] shortened(String name) {
    String end = name.substring(Math.max(0, name.length() - NAME_BYTES));
    while (end.getBytes(UTF_8).length > NAME_BYTES) {
      end = end.substring(1);
    }
    return end.getBytes(UTF_8);
  }

  /** For the sender: every slot's latest change, under this time. It frees those that ended. */
  List<Notice.Peer> take(Memory memory, long time) {
    List<Notice.Peer> all = new ArrayList<>();
    for (int slot = 0; slot < SLOTS; slot++) {
      long state = memory.getVolatile(at(slot));
      if (state != FREE) {
        Change change = Change.values()[(int) state - 1];
        all.add(new Notice.Peer(Losses.read(memory, at(slot) + 1, SLOT_WORDS - 1), change, time));
        if (change != Change.MET) {
          memory.compareAndSet(at(slot), state, FREE);
        }
      }
    }
    return all;
  }

  private int at(int slot) {
    return start + slot * SLOT_WORDS;
  }

  private static int stateOf(Change change) {
    return change.ordinal() + 1;
  }
}
