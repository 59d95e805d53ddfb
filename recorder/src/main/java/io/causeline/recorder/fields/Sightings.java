package io.causeline.recorder.fields;

import io.causeline.recorder.base.Log;
import io.causeline.recorder.base.OwnThreads;
import io.causeline.wire.EventKind;
import io.causeline.wire.Role;
import io.causeline.wire.Sighting;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Tells the agent's process which kinds and classes have turned up. An application thread only
 * queues the first of each. They are described and written on a thread of their own.
 */
public final class Sightings {
  private static final long WRITE_EVERY = TimeUnit.SECONDS.toNanos(1);

  private final Queue<Fresh> fresh = new ConcurrentLinkedQueue<>();
  private final Queue<String> refusedMethods = new ConcurrentLinkedQueue<>();

  /** Each new plan meets the same classes again, and each new process must hear of them all. */
  private final Map<String, byte[]> known = new LinkedHashMap<>();

  private record Fresh(Role role, EventKind event, WeakReference<Class<?>> type) {}

  /** For a start, the class is the actor's. */
  public void add(Role role, EventKind event, Class<?> type) {
    fresh.add(new Fresh(role, event, new WeakReference<>(type)));
  }

  public void addRefusedMethod(String name) {
    refusedMethods.add(name);
  }

  public synchronized void addClass(String written) {
    if (known.size() < Sighting.COUNT_MAX) {
      known.putIfAbsent(written, Sighting.ofClass(written).encode());
    }
  }

  /**
   * Writes to a process until it ends, or until the application has closed. Then ends its input.
   */
  public void feed(Process process, CountDownLatch closed, Runnable eachSecond) {
    try (DataOutputStream out = new DataOutputStream(process.getOutputStream())) {
      int written = 0;
      for (boolean last = false; !last; ) {
        try {
          OwnThreads.await(closed, System.nanoTime() + WRITE_EVERY);
          Thread.interrupted();
          last = closed.getCount() == 0 || !process.isAlive();
          for (byte[] sighting : describedAfter(written)) {
            out.writeInt(sighting.length);
            out.write(sighting);
            written++;
          }
          out.flush();
          eachSecond.run();
        } catch (RuntimeException | Error suchAsAFullHeap) {
          // The process must never see its input end while the application goes on recording.
          last = closed.getCount() == 0;
        }
      }
    } catch (IOException processHasEnded) {
      return;
    }
  }

  /** Reads what {@link #feed} writes, until the input ends. */
  public static void read(DataInputStream in, Consumer<byte[]> each) throws IOException {
    try {
      while (true) {
        byte[] sighting = new byte[in.readInt()];
        in.readFully(sighting);
        each.accept(sighting);
      }
    } catch (EOFException applicationHasEnded) {
      return;
    }
  }

  private synchronized List<byte[]> describedAfter(int count) {
    for (Fresh next; (next = fresh.poll()) != null; ) {
      Class<?> met = next.type().get();
      if (met == null) {
        continue;
      }
      Role role = next.role();
      if (next.event() != EventKind.START) {
        Class<?> type = Supertypes.inSource(met);
        describe(role.kind(), role.className(), next.event(), Supertypes.nameOf(type), type);
        continue;
      }
      // Only the agent can tell whether a declaration fits any actor.
      for (String kind : role.kinds()) {
        describe(kind, role.className(), EventKind.START, "", met);
      }
    }
    for (String method; (method = refusedMethods.poll()) != null; ) {
      if (known.putIfAbsent(method + "()", Sighting.ofRefusedMethod(method).encode()) == null) {
        Log.warn(
            "a rule calls a method that is no plain getter. To let it run, add the option methods="
                + method);
      }
    }
    return count == known.size()
        ? List.of()
        : new ArrayList<>(known.values()).subList(count, known.size());
  }

  private void describe(String kind, String kindClass, EventKind event, String type, Class<?> met) {
    String key = String.join(" ", kind, kindClass, event.name(), type);
    // A lambda's class has a new name in each run.
    if (known.size() < Sighting.COUNT_MAX && !known.containsKey(key) && !key.contains("/0x")) {
      // No rule can name an exception's class, or read the fields of that or of an actor.
      boolean fails = event == EventKind.FAIL;
      List<String> supertypes = fails ? List.of() : ClassOutline.supertypes(met);
      List<Sighting.Field> fields = fails || type.isEmpty() ? List.of() : ClassOutline.fields(met);
      known.put(key, new Sighting(kind, kindClass, event, type, supertypes, fields).encode());
    }
  }
}
