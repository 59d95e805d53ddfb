package io.causeline.engine;

import static io.causeline.wire.RecordKind.SEND;
import static io.causeline.wire.RecordKind.START;
import static io.causeline.wire.RecordKind.STEP;
import static io.causeline.wire.RecordKind.TENTATIVE;
import static io.causeline.wire.RecordKind.WITHDRAWN;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import io.causeline.report.Times;
import io.causeline.rules.RuleException;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import io.causeline.wire.Stamp;
import io.causeline.wire.batch.Actor;
import io.causeline.wire.batch.BatchWriter;
import java.util.List;

/** A shop and a dock with a slow handler. Their records are written by hand, all of shipment 7. */
final class SlowDock {
  final Scene scene;
  final BatchWriter writer;
  final Player shop;
  final Player dock;
  long undecided;
  long beforeUndecided;

  SlowDock(String rule) throws RuleException {
    this(new Scene("rule r { " + rule + " }"));
  }

  SlowDock(Scene scene) {
    this.scene = scene;
    writer = scene.east.recordsByHand();
    scene.pass(ofSeconds(2));
    shop = new Player(role("Shop"));
    dock = new Player(role("Dock"));
  }

  static Role role(String kind) {
    return new Role(kind, List.of(kind), kind, Role.Nature.PLAIN, 1);
  }

  /** It is the dock's second step after the send. */
  SlowDock beginsSlowStep() {
    long load = shop.sends("Load");
    dock.receives(STEP, "Hurry", shop.sends("Hurry"));
    shop.sends("Bill");
    return beginsSlowStep(load);
  }

  SlowDock beginsSlowStep(long load) {
    beforeUndecided = dock.last;
    undecided = dock.receives(TENTATIVE, "Load", load);
    return this;
  }

  void ends(RecordKind outcome) {
    dock.tells(outcome, undecided, dock.role);
    if (outcome == WITHDRAWN) {
      stashes();
    }
    scene.pass(ofSeconds(2));
  }

  /** The dock goes on from the record before its slow step. */
  void stashes() {
    dock.last = beforeUndecided;
    dock.head = beforeUndecided;
    dock.step--;
  }

  void changeOwners() {
    scene.checkpoint(true);
    scene.renewKeyOwners();
    scene.pass(ofMillis(500));
  }

  final class Player extends Actor {
    final Role role;
    long step;
    long last = Stamp.NONE;
    long head;

    /** How far a stamp has pushed its clock. */
    long microsAhead;

    Player(Role role) {
      this.role = role;
      head = begin(START);
      writer.cause(Stamp.NONE, 0).message(null);
    }

    long sends(String type) {
      return write(SEND, type, head, Stamp.OWN);
    }

    long receives(RecordKind kind, String type, long send) {
      step++;
      head = write(kind, type, send, 0);
      return head;
    }

    void tells(RecordKind outcome, long record, Role as) {
      writer.outcome(outcome, Times.micros(scene.now()), this, as, 7, record);
    }

    private long write(RecordKind kind, String type, long cause, int index) {
      begin(kind);
      writer
          .cause(cause, index)
          .message(new Shape(type, List.of(type), List.of("shipment"), 1))
          .value(7);
      return last;
    }

    private long begin(RecordKind kind) {
      last =
          writer.begin(
              kind, Times.micros(scene.now()) + microsAhead, this, role, 7, step, false, last);
      return last;
    }
  }
}
