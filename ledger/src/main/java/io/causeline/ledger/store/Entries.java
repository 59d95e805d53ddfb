package io.causeline.ledger.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.filter.FilteringParserDelegate;
import com.fasterxml.jackson.core.filter.JsonPointerBasedFilter;
import com.fasterxml.jackson.core.filter.TokenFilter;
import com.fasterxml.jackson.databind.JsonNode;
import io.causeline.ledger.Codec;
import io.causeline.ledger.Format;
import io.causeline.ledger.layout.Command;
import io.causeline.ledger.migration.OldEntries;
import io.causeline.report.Json;
import io.causeline.wire.Release;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes and reads Raft entries. A committed entry cannot be taken back, and every monitor reads it
 * at each attempt to go on. So reading fails only for a later format, and whatever else cannot be
 * read becomes a {@link Command.Lost}.
 */
public final class Entries {
  private static final String ENTRY_START =
      "{\"format\":" + Format.CURRENT + ",\"release\":\"" + Release.NAME + "\",\"time\":";

  private Entries() {}

  /** Joins packed reports that are already JSON into a {@link Command.Reports}. */
  public static byte[] reports(List<byte[]> reports) {
    return join("{\"do\":\"Reports\",\"reports\":", reports);
  }

  /** Makes a {@link Command.Suspect} of a packed report that is already JSON. */
  public static byte[] suspect(String gap, byte[] report) {
    String id = new String(Codec.write(gap), UTF_8);
    return ("{\"do\":\"Suspect\",\"gap\":" + id + ",\"report\":" + new String(report, UTF_8) + "}")
        .getBytes(UTF_8);
  }

  /** Joins commands that are already JSON into a {@link Command.Batch}. */
  static byte[] batch(long session, long number, List<byte[]> commands) {
    return batch(session, number, Long.MAX_VALUE, commands);
  }

  /** {@code goodThrough} is only for the leader, and the store ignores it. */
  public static byte[] batch(long session, long number, long goodThrough, List<byte[]> commands) {
    String start = goodThrough == Long.MAX_VALUE ? "{" : "{\"goodThrough\":" + goodThrough + ",";
    return join(
        start + "\"session\":" + session + ",\"number\":" + number + ",\"commands\":", commands);
  }

  public static long goodThrough(byte[] batch) throws IOException {
    try (JsonParser start = Json.MAPPER.createParser(batch)) {
      start.nextToken();
      return "goodThrough".equals(start.nextFieldName()) ? start.nextLongValue(0) : Long.MAX_VALUE;
    }
  }

  /** Joins batches that are already JSON into a {@link Command.Entry}. */
  public static byte[] entry(long time, long listeningSince, List<byte[]> batches) {
    return join(
        ENTRY_START + time + ",\"listeningSince\":" + listeningSince + ",\"batches\":", batches);
  }

  public static Command.Entry read(byte[] json) {
    Command.Entry entry;
    try {
      entry = Codec.read(json, Command.Entry.class);
    } catch (UncheckedIOException unreadable) {
      entry = salvage(json);
    }
    Format.requireReadable("an entry of the ledger's log", entry.format(), entry.release());
    return OldEntries.typed(entry);
  }

  private static Command.Entry salvage(byte[] json) {
    JsonNode entry;
    try {
      entry = Codec.read(json, JsonNode.class);
    } catch (UncheckedIOException e) {
      List<Command> lost = List.of(new Command.Lost(true, e.toString()));
      return new Command.Entry(0, null, timeOf(json), 0, List.of(new Command.Batch(0, 0, lost)));
    }
    List<Command.Batch> batches = new ArrayList<>();
    for (JsonNode batch : entry.path("batches")) {
      batches.add(
          new Command.Batch(
              batch.path("session").asLong(),
              batch.path("number").asLong(),
              batch.path("commands").valueStream().map(Entries::command).toList()));
    }
    return new Command.Entry(
        entry.path("format").asInt(),
        entry.path("release").textValue(),
        entry.path("time").asLong(),
        entry.path("listeningSince").asLong(),
        batches);
  }

  /** The leader writes the time ahead of the batches, so it is readable whatever they hold. */
  private static long timeOf(byte[] json) {
    try (JsonParser time =
        new FilteringParserDelegate(
            Json.MAPPER.createParser(json),
            new JsonPointerBasedFilter("/time"),
            TokenFilter.Inclusion.ONLY_INCLUDE_ALL,
            false)) {
      return time.nextLongValue(0);
    } catch (IOException unreadable) {
      return 0;
    }
  }

  private static Command command(JsonNode command) {
    try {
      return command.isObject()
          ? Codec.read(Codec.write(command), Command.class)
          : new Command.Lost(true, "not a command");
    } catch (UncheckedIOException e) {
      return new Command.Lost(command.has("findings") || command.has("reports"), e.toString());
    }
  }

  /** Ends an object with a list. Jackson would decode each part and encode it again. */
  private static byte[] join(String start, List<byte[]> parts) {
    var json =
        new ByteArrayOutputStream(
            start.length() + 3 + parts.stream().mapToInt(part -> part.length + 1).sum());
    json.writeBytes((start + "[").getBytes(UTF_8));
    for (int i = 0; i < parts.size(); i++) {
      if (i > 0) {
        json.write(',');
      }
      json.writeBytes(parts.get(i));
    }
    json.write(']');
    json.write('}');
    return json.toByteArray();
  }
}
