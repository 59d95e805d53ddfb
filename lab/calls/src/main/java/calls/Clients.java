package calls;

import io.grpc.CallOptions;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.StreamObserver;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.http.javadsl.Http;
import org.apache.pekko.http.javadsl.model.HttpRequest;
import org.apache.pekko.stream.Materializer;
import play.libs.ws.SourceBodyWritable;
import play.libs.ws.StandaloneWSRequest;
import play.libs.ws.StandaloneWSResponse;
import play.libs.ws.ahc.StandaloneAhcWSClient;
import play.shaded.ahc.org.asynchttpclient.DefaultAsyncHttpClient;

/** Calls one of the {@link Servers}. */
final class Clients {
  private Clients() {}

  /**
   * A pair is a client's name and a server's, joined by a dash.
   *
   * @param uploaded what a client that uploads waits for, before it sends its body
   */
  static Endpoint of(String pair, ActorSystem system, int firstPort, Endpoint uploaded) {
    String[] names = pair.split("-");
    int port = firstPort + Servers.NAMES.indexOf(names[1]);
    String url = "http://" + Servers.HOST + ":" + port + "/";
    return switch (names[0]) {
      case "pekko" -> pekko(system, url);
      case "jdk" -> jdk(HttpClient.Version.HTTP_1_1, url);
      case "http2" -> jdk(HttpClient.Version.HTTP_2, url);
      case "play" -> play(system, url, (request, key) -> request.get());
      case "chunkedGet" -> pekko(system, url + "streamed/");
      case "chunkedSized" -> pekko(system, url + "sized/");
      case "chunkedPost" ->
          play(
              system,
              url,
              (request, key) -> request.post(new SourceBodyWritable(uploaded.asBody(key))));
      case "grpc" -> grpc(port);
      default -> throw new IllegalArgumentException(pair);
    };
  }

  private static Endpoint pekko(ActorSystem system, String url) {
    return key ->
        Http.get(system)
            .singleRequest(HttpRequest.GET(url + key))
            .thenCompose(response -> response.entity().toStrict(30_000, system))
            .thenApply(body -> body.getData().utf8String());
  }

  private static Endpoint jdk(HttpClient.Version version, String url) {
    var client = HttpClient.newBuilder().version(version).build();
    return key -> {
      var request = java.net.http.HttpRequest.newBuilder(URI.create(url + key)).build();
      return client.sendAsync(request, BodyHandlers.ofString()).thenApply(it -> it.body());
    };
  }

  private static Endpoint play(ActorSystem system, String url, PlayCall call) {
    var client =
        new StandaloneAhcWSClient(new DefaultAsyncHttpClient(), Materializer.matFromSystem(system));
    return key -> call.make(client.url(url + key), key).thenApply(response -> response.getBody());
  }

  private interface PlayCall {
    CompletionStage<? extends StandaloneWSResponse> make(StandaloneWSRequest request, String key);
  }

  private static Endpoint grpc(int port) {
    var channel = NettyChannelBuilder.forAddress(Servers.HOST, port).usePlaintext().build();
    return key -> {
      var reply = new Reply(new CompletableFuture<>());
      ClientCalls.asyncUnaryCall(channel.newCall(GrpcText.CALL, CallOptions.DEFAULT), key, reply);
      return reply.result();
    };
  }

  private record Reply(CompletableFuture<String> result) implements StreamObserver<String> {
    @Override
    public void onNext(String value) {
      result.complete(value);
    }

    @Override
    public void onError(Throwable failure) {
      result.completeExceptionally(failure);
    }

    @Override
    public void onCompleted() {}
  }
}
