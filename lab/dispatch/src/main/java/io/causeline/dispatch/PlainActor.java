package io.causeline.dispatch;

import io.causeline.workload.Kind;
import io.causeline.workload.Message;
import org.apache.pekko.actor.typed.Behavior;
import org.apache.pekko.actor.typed.PostStop;
import org.apache.pekko.actor.typed.javadsl.AbstractBehavior;
import org.apache.pekko.actor.typed.javadsl.Behaviors;
import org.apache.pekko.actor.typed.javadsl.Receive;
import org.apache.pekko.actor.typed.javadsl.StashBuffer;

/** An actor whose state lives in memory only. Each kind has a class, which reports show. */
abstract class PlainActor extends AbstractBehavior<Object> {
  private final Host host;
  private final StashBuffer<Object> stash;

  private PlainActor(Host host, StashBuffer<Object> stash) {
    super(host.context());
    this.host = host;
    this.stash = stash;
  }

  static PlainActor of(Kind kind, Host host, StashBuffer<Object> stash) {
    return switch (kind) {
      case GATEWAY -> new Gateway(host, stash);
      case SHIPMENT -> new Shipment(host, stash);
      case PAYMENT -> new Payment(host, stash);
      case CLAIM -> new Claim(host, stash);
      case ARCHIVE -> new Archive(host, stash);
      case TRUCK -> new Truck(host, stash);
      case DOCK -> new Dock(host, stash);
      case PRICING -> new Pricing(host, stash);
      case BANK -> new Bank(host, stash);
      case LEDGER -> new Ledger(host, stash);
      case CUSTOMS -> new Customs(host, stash);
      case PLANNER -> new Planner(host, stash);
      case YARD -> new Yard(host, stash);
      case TRACKER -> new Tracker(host, stash);
      case PRINTER -> throw new IllegalArgumentException("the printer never runs");
    };
  }

  @Override
  public Receive<Object> createReceive() {
    return newReceiveBuilder()
        .onAnyMessage(this::handle)
        .onSignal(PostStop.class, signal -> stopped())
        .build();
  }

  private Behavior<Object> handle(Object told) {
    Message message = Tag.messageOf(told);
    if (host.actor().defers(message)) {
      host.stashed(message);
      stash.stash(told);
      return this;
    }
    host.step(told);
    host.flush();
    if (host.isStopping()) {
      return Behaviors.stopped();
    }
    return stash.nonEmpty() && !host.actor().defers(Tag.messageOf(stash.head()))
        ? stash.unstashAll(this)
        : this;
  }

  private Behavior<Object> stopped() {
    host.stopped();
    return this;
  }

  private static final class Gateway extends PlainActor {
    Gateway(Host host, StashBuffer<Object> stash) {
      super(host, stash);
    }
  }

  private static final class Shipment extends PlainActor {
    Shipment(Host host, StashBuffer<Object> stash) {
      super(host, stash);
    }
  }

  private static final class Payment extends PlainActor {
    Payment(Host host, StashBuffer<Object> stash) {
      super(host, stash);
    }
  }

  private static final class Claim extends PlainActor {
    Claim(Host host, StashBuffer<Object> stash) {
      super(host, stash);
    }
  }

  private static final class Archive extends PlainActor {
    Archive(Host host, StashBuffer<Object> stash) {
      super(host, stash);
    }
  }

  private static final class Truck extends PlainActor {
    Truck(Host host, StashBuffer<Object> stash) {
      super(host, stash);
    }
  }

  private static final class Dock extends PlainActor {
    Dock(Host host, StashBuffer<Object> stash) {
      super(host, stash);
    }
  }

  private static final class Pricing extends PlainActor {
    Pricing(Host host, StashBuffer<Object> stash) {
      super(host, stash);
    }
  }

  private static final class Bank extends PlainActor {
    Bank(Host host, StashBuffer<Object> stash) {
      super(host, stash);
    }
  }

  private static final class Ledger extends PlainActor {
    Ledger(Host host, StashBuffer<Object> stash) {
      super(host, stash);
    }
  }

  private static final class Customs extends PlainActor {
    Customs(Host host, StashBuffer<Object> stash) {
      super(host, stash);
    }
  }

  private static final class Planner extends PlainActor {
    Planner(Host host, StashBuffer<Object> stash) {
      super(host, stash);
    }
  }

  private static final class Yard extends PlainActor {
    Yard(Host host, StashBuffer<Object> stash) {
      super(host, stash);
    }
  }

  private static final class Tracker extends PlainActor {
    Tracker(Host host, StashBuffer<Object> stash) {
      super(host, stash);
    }
  }
}
