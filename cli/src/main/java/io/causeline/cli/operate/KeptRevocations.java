package io.causeline.cli.operate;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.MappingIterator;
import io.causeline.api.Refusal;
import io.causeline.ledger.Revocation;
import io.causeline.report.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The revocations that were made with one admin's folder. A backup lacks the later ones, and the
 * folder outlives the monitors' disks, so a recovery hands them in.
 */
final class KeptRevocations {
  static final String FILE = "revoked.jsonl";

  private KeptRevocations() {}

  static void add(Path folder, List<Revocation> certificates) throws IOException {
    var lines = new StringBuilder();
    for (Revocation certificate : certificates) {
      lines.append(Json.MAPPER.writeValueAsString(certificate)).append('\n');
    }
    Files.writeString(folder.resolve(FILE), lines, CREATE, APPEND, SYNC);
  }

  /** Without TLS there is no folder. */
  static List<Revocation> in(@Nullable Path folder) throws IOException {
    if (folder == null || !Files.exists(folder.resolve(FILE))) {
      return List.of();
    }
    Path file = folder.resolve(FILE);
    try (MappingIterator<Revocation> all =
        Json.MAPPER.readerFor(Revocation.class).readValues(file.toFile())) {
      return all.readAll().stream().distinct().toList();
    } catch (JsonProcessingException e) {
      throw Refusal.badInput(file + " is damaged; mend or remove it: " + e.getOriginalMessage());
    }
  }
}
