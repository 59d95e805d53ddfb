package io.causeline.ledger.service;

import io.causeline.ledger.AuditEntry;
import io.causeline.ledger.GivenUpChange;
import io.causeline.ledger.ReportSearch;
import io.causeline.ledger.SetVersion;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.UnavailableException;
import io.causeline.ledger.disk.Database;
import io.causeline.report.Gap;
import io.causeline.report.Judged;
import io.causeline.report.Report;
import io.causeline.report.coverage.LeftTriggers;
import io.causeline.wire.Sighting;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads a source only once it is known to be current. */
public final class CurrentArchive implements StoredFindings {
  /** Where the reports and gaps are. */
  public interface Source {
    <T> T query(Function<StoredFindings, T> query);
  }

  private final Source source;
  private final Consumer<Runnable> awaitCurrent;

  /** {@code awaitCurrent} runs what it is given now and then, for as long as it waits. */
  public CurrentArchive(Source source, Consumer<Runnable> awaitCurrent) {
    this.source = source;
    this.awaitCurrent = awaitCurrent;
  }

  @Override
  public StoredFindings proven(Runnable meanwhile) {
    awaitCurrent.accept(meanwhile);
    return new CurrentArchive(source, none -> {});
  }

  @Override
  public Optional<Report> report(String id) {
    return query(archive -> archive.report(id));
  }

  @Override
  public Optional<Gap> gap(String id) {
    return query(archive -> archive.gap(id));
  }

  @Override
  public Optional<Gap> gapOf(String suspect) {
    return query(archive -> archive.gapOf(suspect));
  }

  @Override
  public Optional<Report> suspect(String id) {
    return query(archive -> archive.suspect(id));
  }

  @Override
  public List<Change<Report>> reportsAfter(long sequence, int limit) {
    return query(archive -> archive.reportsAfter(sequence, limit));
  }

  @Override
  public List<Change<Gap>> gapsAfter(long sequence, int limit) {
    return query(archive -> archive.gapsAfter(sequence, limit));
  }

  @Override
  public List<Change<BriefGap>> briefGapsAfter(long sequence, int limit) {
    return query(archive -> archive.briefGapsAfter(sequence, limit));
  }

  @Override
  public List<Change<Written>> jsonAfter(long sequence, int limit, Set<Written.Kind> kinds) {
    return query(archive -> archive.jsonAfter(sequence, limit, kinds));
  }

  @Override
  public JsonPage searchJson(ReportSearch search, @Nullable String page, int limit) {
    return query(archive -> archive.searchJson(search, page, limit));
  }

  @Override
  public Page suspects(ReportSearch search, @Nullable String page, int limit) {
    return query(archive -> archive.suspects(search, page, limit));
  }

  @Override
  public List<Group> groupsOf(ReportSearch search) {
    return query(archive -> archive.groupsOf(search));
  }

  @Override
  public Optional<Group> groupOf(String report) {
    return query(archive -> archive.groupOf(report));
  }

  @Override
  public Map<String, String> links() {
    return query(StoredFindings::links);
  }

  @Override
  public List<Group> suspectGroups(ReportSearch search) {
    return query(archive -> archive.suspectGroups(search));
  }

  @Override
  public List<SetVersion> versionsOf(String set, int textOf) {
    return query(archive -> archive.versionsOf(set, textOf));
  }

  @Override
  public List<AuditEntry> audit(@Nullable String set, long before, int limit) {
    return query(archive -> archive.audit(set, before, limit));
  }

  @Override
  public List<GivenUpChange> givenUp(String after) {
    return query(archive -> archive.givenUp(after));
  }

  @Override
  public LeftTriggers leftTriggers() {
    return query(StoredFindings::leftTriggers);
  }

  @Override
  public Map<Integer, Judged> coverage() {
    return query(StoredFindings::coverage);
  }

  @Override
  public List<String> setsWithHistory() {
    return query(StoredFindings::setsWithHistory);
  }

  @Override
  public List<Change<String>> refusedBy(String consumer, long after, int limit) {
    return query(archive -> archive.refusedBy(consumer, after, limit));
  }

  @Override
  public List<Sighting> catalog() {
    return query(StoredFindings::catalog);
  }

  private <T> T query(Function<StoredFindings, T> query) {
    awaitCurrent.accept(() -> {});
    try {
      return source.query(query);
    } catch (Database.Failure e) {
      throw new UnavailableException("this monitor cannot read its disk: " + e.getMessage());
    }
  }
}
