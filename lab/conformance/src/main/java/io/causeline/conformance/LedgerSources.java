package io.causeline.conformance;

import io.causeline.engine.story.Sources;
import io.causeline.report.Gap;
import io.causeline.report.Report;
import io.causeline.report.Times;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives a story what a case's {@link Ledger} has. */
record LedgerSources(Ledger ledger, Function<byte[], List<byte[]>> monitors) implements Sources {
  @Override
  public List<byte[]> askAll(byte[] message) {
    return monitors.apply(message);
  }

  @Override
  public Stream<Report> stored(
      boolean suspects, @Nullable String rule, @Nullable String key, long from, long to) {
    Stream<Report> all =
        suspects
            ? gaps(from, to)
                .flatMap(gap -> gap.suspects().stream())
                .filter(it -> !ledger.cleared.contains(it.id()))
            : ledger.reports.values().stream();
    return all.filter(it -> rule == null || rule.equals(it.rule()))
        .filter(
            it ->
                key == null
                    || it.bindings().values().stream().map(String::valueOf).anyMatch(key::equals))
        .filter(it -> Times.micros(it.settledAt()) >= from && Times.micros(it.settledAt()) <= to);
  }

  @Override
  public Stream<Gap> gaps(long from, long to) {
    return ledger.gaps.all().stream();
  }

  @Override
  public long checkedThrough(int partition, long wanted) {
    return ledger.checkedThrough[partition];
  }

  @Override
  public long lossesDeletedThrough() {
    return 0;
  }

  @Override
  public long deletedThrough(String rule) {
    return 0;
  }
}
