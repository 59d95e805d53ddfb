package io.causeline.engine.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.plan.RecordType;
import io.causeline.engine.plan.RecordTypes;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import java.util.List;
import org.junit.jupiter.api.Test;

class VertexWriterTest {
  /** A reply can span an edit of the rules, at which a slice owner numbers its types anew. */
  @Test
  void twoTypesWithOneNumberStayApart() {
    var out = new ByteWriter();
    var writer = new VertexWriter();
    for (String kind : List.of("Dock", "Truck")) {
      var role = new Role(kind, List.of(kind), kind, Role.Nature.ENTITY, 1);
      RecordType type = new RecordTypes().of(role, null, RecordKind.START);
      var record = new Vertex(1, 1, type, false, 1);
      record.values = new byte[0];
      writer.write(out, record);
    }

    var in = new ByteReader(out.toArray());
    var reader = new VertexReader(new RecordTypes().newReader());
    assertThat(reader.read(in).type.role.kind()).isEqualTo("Dock");
    assertThat(reader.read(in).type.role.kind()).isEqualTo("Truck");
  }
}
