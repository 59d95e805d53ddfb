package calls;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A slow network. It holds bytes back, so that a late body arrives along with its headers. */
final class Relay {
  private static final int DELAY_MS = 100;
  private static final ExecutorService THREADS = Executors.newCachedThreadPool();

  private Relay() {}

  static void start(int port, int serversPort) throws IOException {
    var listener = new ServerSocket(port, 0, InetAddress.getByName(Servers.HOST));
    THREADS.submit(
        () -> {
          while (true) {
            Socket client = listener.accept();
            Socket server = new Socket(Servers.HOST, serversPort);
            THREADS.submit(() -> copy(client, server));
            THREADS.submit(() -> copy(server, client));
          }
        });
  }

  private static Void copy(Socket from, Socket to) throws IOException, InterruptedException {
    try (to) {
      var in = from.getInputStream();
      byte[] bytes = new byte[1 << 16];
      while (in.read(bytes, 0, 1) > 0) {
        Thread.sleep(DELAY_MS);
        int more = in.read(bytes, 1, Math.min(in.available(), bytes.length - 1));
        to.getOutputStream().write(bytes, 0, 1 + more);
      }
    }
    return null;
  }
}
