package io.causeline.bench.engine;

import io.causeline.engine.archive.Archive;
import io.causeline.engine.archive.SliceKeys;
import io.causeline.engine.archive.Stored;
import io.causeline.engine.host.ArchiveFiles;
import io.causeline.wire.Slices;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** One monitor's share of a long time, with as many slices as a real one but fewer keys in each. */
@Command(name = "archive", description = "What it takes to find a record among a day of slices.")
public final class ArchiveCommand implements Callable<Integer> {
  private static final int SLICES_PER_HOUR = 36_000;
  private static final int LOOK_UPS = 2_000;

  @Option(names = "--hours", description = "How long a time it holds.")
  int hours = 24;

  @Option(names = "--keys", description = "Keys in each slice.")
  int keys = 100;

  @Override
  public Integer call() throws IOException {
    Archives folders = new Archives();
    ArchiveFiles files = folders.apply(0);
    long slices = (long) hours * SLICES_PER_HOUR;
    fill(new Archive(files, Long.MAX_VALUE, Long.MAX_VALUE), slices);

    long emptyHeap = Rig.liveHeap();
    long began = System.nanoTime();
    Archive archive = new Archive(files, Long.MAX_VALUE, Long.MAX_VALUE);
    long openMillis = (System.nanoTime() - began) / 1_000_000;
    long heap = Rig.liveHeap() - emptyHeap;

    Random dice = new Random(1);
    int wrong = 0;
    began = System.nanoTime();
    for (int left = LOOK_UPS; left > 0; left--) {
      long slice = 1 + dice.nextLong(slices);
      List<Stored> found = new ArrayList<>();
      archive.find(slice * keys + dice.nextInt(keys), 0, Long.MAX_VALUE, found);
      wrong += found.stream().anyMatch(one -> one.head().slice() == slice) == isHeld(slice) ? 0 : 1;
    }
    System.out.printf(
        "look_up_us=%d open_ms=%d heap_mb=%d disk_mb=%d files=%d wrong=%d%n",
        (System.nanoTime() - began) / 1_000 / LOOK_UPS,
        openMillis,
        heap >> 20,
        folders.megabytes(),
        files.list().size(),
        wrong);
    return wrong == 0 ? 0 : 1;
  }

  /** Each of five monitors holds three slices in five. */
  private static boolean isHeld(long slice) {
    return slice % 5 < 3;
  }

  private void fill(Archive archive, long slices) throws IOException {
    for (long slice = 1; slice <= slices; slice++) {
      if (isHeld(slice)) {
        var head = new Stored.Head(slice, slice, Slices.firstMicro(slice), IntList.of(), false);
        long[] own = LongStream.range(slice * keys, (slice + 1) * keys).toArray();
        archive.add(head, SliceKeys.of(own, keys), (volume, address) -> List.of());
      }
    }
  }
}
