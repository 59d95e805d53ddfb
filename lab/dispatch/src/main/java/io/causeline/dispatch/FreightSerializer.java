package io.causeline.dispatch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.causeline.workload.Layout;
import io.causeline.workload.Message;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.pekko.actor.ExtendedActorSystem;
import org.apache.pekko.actor.typed.ActorRef;
import org.apache.pekko.actor.typed.ActorRefResolver;
import org.apache.pekko.actor.typed.javadsl.Adapter;
import org.apache.pekko.serialization.JSerializer;

/** Puts a message and its {@link Tag} on the wire. */
public final class FreightSerializer extends JSerializer {
  private final ExtendedActorSystem system;

  public FreightSerializer(ExtendedActorSystem system) {
    this.system = system;
  }

  @Override
  public int identifier() {
    return 4711;
  }

  @Override
  public boolean includeManifest() {
    return false;
  }

  @Override
  public byte[] toBinary(Object object) {
    Tag tag = Tag.detachFrom(object);
    byte[] replyTo =
        tag.replyTo() == null
            ? new byte[0]
            : resolver().toSerializationFormat(tag.replyTo()).getBytes(UTF_8);
    ByteBuffer out = ByteBuffer.allocate(Layout.BYTES_MAX + Long.BYTES + replyTo.length);
    Layout.encode(tag.message(), out);
    out.putLong(tag.truthId()).put(replyTo);
    return Arrays.copyOf(out.array(), out.position());
  }

  @Override
  public Object fromBinaryJava(byte[] bytes, Class<?> manifest) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    Message message = Layout.decode(in);
    long truthId = in.getLong();
    ActorRef<Object> replyTo =
        in.hasRemaining() ? resolver().resolveActorRef(UTF_8.decode(in).toString()) : null;
    return new Tag(message, truthId, false, replyTo).attach();
  }

  /** Looked up late, because serializers are made while the system is still starting. */
  private ActorRefResolver resolver() {
    return ActorRefResolver.get(Adapter.toTyped(system));
  }
}
