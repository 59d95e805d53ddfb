package io.causeline.engine;

import static io.causeline.engine.Services.PROOF;
import static io.causeline.engine.Services.enters;
import static io.causeline.engine.Services.leaves;
import static io.causeline.engine.Services.publishes;
import static io.causeline.engine.Services.reads;
import static io.causeline.engine.Services.record;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import io.causeline.engine.Scene.Entity;
import io.causeline.engine.judge.Blindspot;
import io.causeline.recorder.Read;
import io.causeline.wire.Transport;
import org.jspecify.annotations.Nullable;

/** A way for a {@link Scene}'s east node to have something that no monitor sees close by. */
enum Hideout {
  NONE(null),

  SILENT_NEIGHBOUR(Blindspot.MISSING_RECORDS) {
    @Override
    void prepare(Scene scene) {
      scene.east.associatesWith(scene.west);
      scene.west.start("Dock", 9);
      silence(scene);
    }
  },

  PEER_WITH_NO_AGENT(Blindspot.MISSING_RECORDS) {
    @Override
    void prepare(Scene scene) {
      scene.east.hasPeerWithNoAgent(true);
    }
  },

  SHOWN_WRITER(Blindspot.JOURNAL_WRITER) {
    @Override
    void leave(Entity actor, int turn) {
      actor.writes(70 + turn, 5);
    }

    @Override
    void enter(Entity actor, int turn) {
      actor.recoversEventOfAge(FOREIGN + turn, ofMillis(100));
    }
  },

  REMOVED_MEMBER(Blindspot.JOURNAL_WRITER) {
    @Override
    void prepare(Scene scene) {
      scene.east.associatesWith(scene.west);
      scene.west.canPersist();
      scene.east.start("Order", 9).wakes().writes(91, 5);
      silence(scene);
      scene.east.partsFrom(scene.west, true);
      scene.pass(ofSeconds(10));
    }

    @Override
    void leave(Entity actor, int turn) {
      SHOWN_WRITER.leave(actor, turn);
    }

    @Override
    void enter(Entity actor, int turn) {
      SHOWN_WRITER.enter(actor, turn);
    }
  },

  DECLARED_TOPIC(Blindspot.DECLARED_CROSSING) {
    @Override
    String declaration() {
      return "unmonitored topic \"legacy\"";
    }

    @Override
    void leave(Entity actor, int turn) {
      actor.records(publishes("legacy"));
    }

    @Override
    void enter(Entity actor, int turn) {
      actor.records(reads(record("legacy", turn, PROOF)));
    }
  },

  DECLARED_CALLS(Blindspot.DECLARED_CROSSING) {
    @Override
    String declaration() {
      return "unmonitored calls";
    }

    @Override
    void leave(Entity actor, int turn) {
      actor.records(leaves(Transport.HTTP_RESPONSE, 1));
    }

    @Override
    void enter(Entity actor, int turn) {
      actor.records(enters(Transport.HTTP_REQUEST, 0));
    }
  },

  /** It passes on the stamp of a caller that has an agent. */
  GATEWAY(Blindspot.DECLARED_CROSSING) {
    @Override
    String declaration() {
      return "unmonitored calls";
    }

    @Override
    void leave(Entity actor, int turn) {
      DECLARED_CALLS.leave(actor, turn);
    }

    @Override
    void enter(Entity actor, int turn) {
      Scene.Sent call = actor.sends("call");
      Read request = Read.ofCall(Transport.HTTP_REQUEST, null, 0);
      actor.records(
          (recorder, in) -> recorder.crossings().read(in, request, true, call.id(), call.bits()));
    }
  },

  DECLARED_JOURNAL(Blindspot.DECLARED_CROSSING) {
    @Override
    String declaration() {
      return "unmonitored journal";
    }

    @Override
    void leave(Entity actor, int turn) {
      SHOWN_WRITER.leave(actor, turn);
    }

    @Override
    void enter(Entity actor, int turn) {
      SHOWN_WRITER.enter(actor, turn);
    }
  },

  SILENT_STRANGER(Blindspot.LOST_BEYOND_CROSSING) {
    @Override
    void prepare(Scene scene) {
      silence(scene);
    }

    @Override
    void leave(Entity actor, int turn) {
      actor.records(publishes("out"));
    }

    @Override
    void enter(Entity actor, int turn) {
      actor.records(reads(record("in", turn, PROOF)));
    }
  },

  /** A query reads a write whose confirmation never comes. */
  OPEN_WRITE(Blindspot.UNCONFIRMED_WRITE) {
    @Override
    String event() {
      return "any persists Secret(shipment: s)";
    }

    @Override
    void leave(Entity actor, int turn) {
      actor.records(Services.stores(turn));
    }

    @Override
    void enter(Entity actor, int turn) {
      actor.records(reads(Services.event(turn, PROOF)));
    }
  };

  private static final long FOREIGN = 0x7654_3210_0000_0047L;

  final @Nullable Blindspot blindspot;

  Hideout(@Nullable Blindspot blindspot) {
    this.blindspot = blindspot;
  }

  /** The pattern of the event that it may hide. */
  String event() {
    return "any sends Secret(shipment: s)";
  }

  String declaration() {
    return "";
  }

  void prepare(Scene scene) {}

  /** The actor's step does what lets an order go there. */
  void leave(Entity actor, int turn) {}

  /** The same for an order that comes from there. */
  void enter(Entity actor, int turn) {}

  private static void silence(Scene scene) {
    scene.pass(ofSeconds(6));
    scene.west.fallsSilent();
    scene.pass(ofSeconds(8));
  }
}
