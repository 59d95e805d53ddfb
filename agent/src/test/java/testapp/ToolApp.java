package testapp;

import java.util.concurrent.CompletableFuture;

/** A program with no actor system, like a JDK tool that inherits the agent's flag. */
public final class ToolApp {
  private ToolApp() {}

  public static void main(String[] arguments) throws InterruptedException {
    CompletableFuture.runAsync(() -> {}).join();
    // An agent that meant to register would have done so by then.
    Thread.sleep(500);
  }
}
