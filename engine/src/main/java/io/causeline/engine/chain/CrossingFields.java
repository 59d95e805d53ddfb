package io.causeline.engine.chain;

import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.protocol.Vertex;
import io.causeline.wire.Values;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a chain shows of a write or a read. The codes that link them mean nothing to a reader. */
final class CrossingFields {
  private CrossingFields() {}

  static Map<String, @Nullable Object> of(Vertex record) {
    CrossingRecord crossing = new CrossingRecord(record);
    boolean placed = crossing.position != 0 && CrossingRecord.isAnyRead(record.type);
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    switch (crossing.transport) {
      case JOURNAL -> {
        fields.put("persistenceId", crossing.place());
        fields.put("sequenceNr", placed ? crossing.number("offset") : null);
      }
      case KAFKA -> {
        fields.put("topic", crossing.place());
        fields.put("partition", placed ? crossing.number("partition") : null);
        fields.put("offset", placed ? crossing.number("offset") : null);
      }
      default -> fields.put("host", crossing.place());
    }
    fields.values().removeIf(value -> value == null || value == Values.UNREADABLE);
    return fields;
  }

  /** The built-in message that the write sends, and each read receives. */
  static String nameOf(Vertex record) {
    return switch (new CrossingRecord(record).transport) {
      case JOURNAL -> "(journal event)";
      case KAFKA -> "(Kafka record)";
      case HTTP_REQUEST -> "(HTTP request)";
      case HTTP_RESPONSE -> "(HTTP response)";
      case GRPC_REQUEST -> "(gRPC request)";
      case GRPC_RESPONSE -> "(gRPC response)";
    };
  }
}
