package io.causeline.ledger;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/** Stands before one monitor's port, so that a test can stop the calls that come in. */
public final class Gate implements AutoCloseable {
  /** Where the monitor itself listens. */
  static final String BEHIND = "127.0.0.2";

  private final ServerSocket listener;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private volatile boolean open = true;
  private volatile long nanosPerByte;

  Gate(int port) throws IOException {
    listener = new ServerSocket(port, 50, InetAddress.getLoopbackAddress());
    inBackground(this::accept);
  }

  public void open() {
    open = true;
  }

  /** Lets the monitor's answers pass at about this rate, on each connection. */
  public void slowTo(int bytesPerSecond) {
    nanosPerByte = 1_000_000_000L / bytesPerSecond;
  }

  /** Every connection that it has let through. */
  public List<Socket> connections() {
    return List.copyOf(sockets);
  }

  /** The connections that exist go on. */
  public void refuseNew() {
    open = false;
  }

  public synchronized void shut() throws IOException {
    refuseNew();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    shut();
  }

  private void accept() throws IOException {
    while (true) {
      passOn(listener.accept());
    }
  }

  private synchronized void passOn(Socket caller) throws IOException {
    try {
      if (open) {
        Socket monitor = new Socket(InetAddress.getAllByName(BEHIND)[0], listener.getLocalPort());
        inBackground(() -> pump(caller, monitor, false));
        inBackground(() -> pump(monitor, caller, true));
        sockets.add(caller);
        return;
      }
    } catch (IOException down) {
      // The caller is refused, as it would be without the gate.
    }
    caller.close();
  }

  private void pump(Socket from, Socket to, boolean answers) throws IOException {
    try (from;
        to) {
      to.setTcpNoDelay(true);
      byte[] bytes = new byte[8192];
      for (int count; (count = from.getInputStream().read(bytes)) > 0; ) {
        to.getOutputStream().write(bytes, 0, count);
        LockSupport.parkNanos(answers ? count * nanosPerByte : 0);
      }
    }
  }

  private interface Task {
    void run() throws IOException;
  }

  private static void inBackground(Task task) {
    Thread thread =
        new Thread(
            () -> {
              try {
                task.run();
              } catch (IOException closed) {
                // Each task ends when its socket is closed.
              }
            });
    thread.setDaemon(true);
    thread.start();
  }
}
