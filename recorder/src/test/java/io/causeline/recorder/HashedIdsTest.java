package io.causeline.recorder;

import static io.causeline.wire.Values.UNREADABLE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.doubles.MemoryNode;
import io.causeline.recorder.doubles.Transcript;
import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.Mark;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Transport;
import io.causeline.wire.WriteOutcome;
import io.causeline.wire.batch.BatchReader;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HashedIdsTest {
  private static final String SECRET = "ann@example.com";

  private static final class Cart {}

  private final Transcript transcript = new Transcript();
  private final List<byte[]> batches = new ArrayList<>();
  private final StringBuilder sent = new StringBuilder();
  private final MemoryNode node =
      new MemoryNode(
          1,
          CapturePlan.EMPTY,
          batch -> {
            transcript.add(batch);
            batches.add(batch);
            sent.append(new String(batch, ISO_8859_1));
          });
  private final ActorState customer = new ActorState("Customer", SECRET, null, () -> "");

  @Test
  void noIdLeavesBeforeTheFirstRulesOrAfterTheyAreCleared() {
    Entry before = step(customer);
    node.use(hashing(1, "Customer"), false);
    Entry hashed = step(customer);
    node.use(hashing(2), false);
    Entry after = step(customer);

    assertThat(sent).doesNotContain(SECRET);
    assertThat(hashed.actorId()).startsWith("#");
    assertThat(List.of(hashed.previous(), after.previous()))
        .containsExactly(before.id(), hashed.id());
    assertThat(List.of(before, hashed, after))
        .as("an id that is withheld names no entity")
        .map(entry -> entry.role().nature())
        .containsExactly(Role.Nature.PLAIN, Role.Nature.ENTITY, Role.Nature.PLAIN);
  }

  @Test
  void theNamesOfAHashedActorsDescendantsStayBehind() {
    node.use(hashing(1, "Customer"), false);
    ActorState cart = child(customer, "cart-" + SECRET);
    assertThat(step(cart).actorId()).isEqualTo(UNREADABLE.toString());
    assertThat(step(child(cart, "line-" + SECRET)).actorId()).isEqualTo(UNREADABLE.toString());
    ActorState shop = new ActorState("Shop", "1", null, () -> "");
    assertThat(step(child(shop, "cart-1")).actorId()).isEqualTo("cart-1");

    node.use(hashing(2, "Customer", "Cart"), false);
    assertThat(step(cart).actorId()).startsWith("#");
    assertThat(sent).doesNotContain(SECRET);
  }

  @Test
  void aPersistentIdentityIsKeyedIfItsKindIsHashedAndIsNeverSharedWithoutAKey() {
    node.use(hashing(1, "Cart"), false);
    assertThat(identityOf(7)).isNotEqualTo(7).isEqualTo(identityOf(7)).isNotEqualTo(identityOf(8));
    long keyed = identityOf(7);
    node.use(hashing(2, "Customer"), false);
    assertThat(identityOf(7)).as("the same, whether or not its id is sent").isEqualTo(keyed);
    node.dropHashKey();
    node.use(hashing(3, "Cart"), false);
    assertThat(identityOf(7)).isNotEqualTo(7).isNotEqualTo(identityOf(8));
    node.use(hashing(4, "Customer"), false);
    assertThat(identityOf(7)).isEqualTo(7);
  }

  @Test
  void aQuerysPersistenceIdStaysBehindAndItsPositionStillFitsTheWrite() {
    assertThat(query().fields()).as("with no rules").containsEntry("position", 0L);
    node.use(hashing(1, "Customer"), false);
    Context context = new Context();
    JournalState event = new JournalState(71, 5);
    node.recorder().step(context, customer, "tick", 0, 0);
    node.recorder().journal(context, Mark.WRITING, event);
    node.recorder().crossings().awaitedWriting(context, event, 0);
    node.recorder().crossings().confirmed(context, event, WriteOutcome.ONCE, 1);
    Object position = query().fields().get("position");

    assertThat(sent).doesNotContain(SECRET);
    assertThat(position).asString().startsWith("#");
    assertThat(transcript.entries())
        .filteredOn(entry -> entry.kind() == RecordKind.ASIDE)
        .hasSize(3)
        .allMatch(entry -> entry.fields().containsValue(position));
  }

  private Entry query() {
    Read read = new Read(Transport.JOURNAL, "Customer|" + SECRET, 71, 5, 0, 1, 0, 0, 0, 0);
    Context context = new Context();
    node.recorder().thread(context, "reader");
    node.recorder().crossings().read(context, read, false);
    node.flush();
    return transcript.entries().get(transcript.entries().size() - 1);
  }

  private long identityOf(long code) {
    ActorState cart = new ActorState(null, "cart", Cart.class, () -> "");
    cart.makePersistent(code, 0);
    step(cart);
    BatchReader reader = new BatchReader();
    long identity = 0;
    for (byte[] batch : batches) {
      if (reader.open(batch).records() > 0) {
        identity = reader.identity(reader.actorCount() - 1);
      }
    }
    return identity;
  }

  private static ActorState child(ActorState parent, String name) {
    ActorState child = new ActorState(null, name, Cart.class, () -> "");
    child.setParent(parent);
    return child;
  }

  private static CapturePlan hashing(int version, String... kinds) {
    return new CapturePlan(version, List.of(), List.of(), List.of(kinds), List.of(), List.of());
  }

  private Entry step(ActorState actor) {
    node.recorder().step(new Context(), actor, "tick", 0, 0);
    node.flush();
    return transcript.entries().get(transcript.entries().size() - 1);
  }
}
