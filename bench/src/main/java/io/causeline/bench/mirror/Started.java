package io.causeline.bench.mirror;

import java.io.IOException;
import org.apache.pekko.actor.typed.ActorSystem;
import org.apache.pekko.actor.typed.javadsl.Behaviors;

/** Says when an empty typed actor system is up, and ends with its input. */
final class Started {
  private Started() {}

  public static void main(String[] args) throws IOException {
    ActorSystem.create(Behaviors.empty(), "empty");
    System.out.println("= up");
    System.in.readAllBytes();
    Runtime.getRuntime().halt(0);
  }
}
