package io.causeline.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.causeline.ledger.StoredFindings;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The feed as server-sent events: how a monitor writes them, and how a client reads them. */
public final class EventStream implements AutoCloseable {
  /** The answer's header that names the lineage of its positions. */
  public static final String LINEAGE = "Causeline-Lineage";

  /** An empty line, which says nothing of the feed. */
  public static final String SIGN_OF_LIFE = "\n";

  private static final String ID = "id: ";
  private static final String EVENT = "event: ";
  private static final String DATA = "data: ";

  private final Body body;
  private final BufferedReader lines;
  private volatile String lineage = "";

  /** The stream ends if nothing comes for {@code silence}. */
  EventStream(Duration silence) {
    body = new Body(silence);
    lines = new BufferedReader(new InputStreamReader(body, UTF_8), 1 << 16);
  }

  /** No changes are written as a comment, which shows that the monitor is still current. */
  public static String text(List<StoredFindings.Change<StoredFindings.Written>> changes) {
    StringBuilder text = new StringBuilder(changes.isEmpty() ? ":\n\n" : "");
    for (StoredFindings.Change<StoredFindings.Written> change : changes) {
      text.append(ID).append(change.sequence()).append('\n');
      text.append(EVENT).append(change.value().kind().word()).append('\n');
      text.append(DATA).append(change.value().json()).append("\n\n");
    }
    return text.toString();
  }

  String lineage() {
    return lineage;
  }

  HttpResponse.BodySubscriber<byte[]> subscriber(HttpResponse.ResponseInfo head) {
    lineage = head.headers().firstValue(LINEAGE).orElse("");
    return body;
  }

  /** Null once the stream has ended, broken or fallen silent, or the thread is interrupted. */
  StoredFindings.@Nullable Change<StoredFindings.Written> next() {
    long position = 0;
    var kind = StoredFindings.Written.Kind.REPORT;
    String json = null;
    try {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        if (line.startsWith(ID)) {
          position = Long.parseLong(line.substring(ID.length()));
        } else if (line.startsWith(DATA)) {
          json = line.substring(DATA.length());
        } else if (line.isEmpty() && json != null) {
          return new StoredFindings.Change<>(position, new StoredFindings.Written(kind, json));
        } else if (line.startsWith(EVENT)) {
          kind =
              StoredFindings.Written.Kind.valueOf(
                  line.substring(EVENT.length()).toUpperCase(Locale.ROOT));
        }
      }
      return null;
    } catch (IOException ended) {
      return null;
    }
  }

  @Override
  public void close() {
    var unused = body.subscription.thenAccept(Flow.Subscription::cancel);
  }

  /** The JDK's own stream of a body has no time limit, and ignores interrupts. */
  private static final class Body extends InputStream
      implements HttpResponse.BodySubscriber<byte[]> {
    private static final int PARTS_AHEAD = 64;

    final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
    private final Duration silence;

    /** An empty list marks the end. */
    private final BlockingQueue<List<ByteBuffer>> parts = new LinkedBlockingQueue<>();

    private Iterator<ByteBuffer> buffers = Collections.emptyIterator();
    private ByteBuffer buffer = ByteBuffer.allocate(0);

    Body(Duration silence) {
      this.silence = silence;
    }

    @Override
    public CompletionStage<byte[]> getBody() {
      return CompletableFuture.completedFuture(new byte[0]);
    }

    @Override
    public void onSubscribe(Flow.Subscription given) {
      subscription.complete(given);
      given.request(PARTS_AHEAD);
    }

    @Override
    public void onNext(List<ByteBuffer> part) {
      parts.add(part.isEmpty() ? List.of(ByteBuffer.allocate(0)) : part);
    }

    @Override
    public void onError(Throwable failure) {
      onComplete();
    }

    @Override
    public void onComplete() {
      parts.add(List.of());
    }

    @Override
    public int read() throws IOException {
      return filled().get() & 0xff;
    }

    @Override
    public int read(byte[] into, int at, int most) throws IOException {
      int count = Math.min(most, filled().remaining());
      buffer.get(into, at, count);
      return count;
    }

    /** It throws at the end too, so that half a line is never taken for a whole one. */
    private ByteBuffer filled() throws IOException {
      while (!buffer.hasRemaining()) {
        buffers = buffers.hasNext() ? buffers : nextPart().iterator();
        buffer = buffers.next();
      }
      return buffer;
    }

    private List<ByteBuffer> nextPart() throws IOException {
      try {
        List<ByteBuffer> part = parts.poll(silence.toNanos(), TimeUnit.NANOSECONDS);
        if (part != null && !part.isEmpty()) {
          subscription.join().request(1);
          return part;
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
      throw new IOException("the stream has ended");
    }
  }
}
