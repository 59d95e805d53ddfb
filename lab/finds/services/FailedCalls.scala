import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder
import io.grpc.stub.{ClientCalls, ServerCallStreamObserver, ServerCalls, StreamObserver}
import io.grpc.{CallOptions, Channel, Context, MethodDescriptor, Status}
import java.util.{List => JavaList, Map => JavaMap}
import scala.concurrent.Await
import scala.util.Try

object Main extends GrpcService {
  val call = method(MethodDescriptor.MethodType.UNARY)
  val tried = java.util.concurrent.ConcurrentHashMap.newKeySet[String]

  lazy val retrying = {
    val policy = JavaMap.of[String, Any](
      "maxAttempts", 2.0,
      "initialBackoff", "0.05s",
      "maxBackoff", "0.05s",
      "backoffMultiplier", 1.0,
      "retryableStatusCodes", JavaList.of("UNAVAILABLE"))
    val methods = JavaMap.of[String, Any]("name", JavaList.of(JavaMap.of("service", "Freight")), "retryPolicy", policy)
    NettyChannelBuilder.forAddress("127.0.0.1", port + 40).usePlaintext
      .defaultServiceConfig(JavaMap.of("methodConfig", JavaList.of[Any](methods))).enableRetry.build
  }

  def pay(k: String): Unit = Await.result(capture(k), timeout.duration)

  def handle(request: String, reply: StreamObserver[String]): Unit = request match {
    case s"throw $k" =>
      pay(k)
      if (control) reply.onError(new IllegalStateException) else throw new IllegalStateException
    case s"retry $k" if tried.add(k) =>
      pay(k)
      reply.onError(Status.UNAVAILABLE.asException)
    case s"retry $k" =>
      release(k)
      reply.onNext(k)
      reply.onCompleted()
    case s"cancel $k" =>
      if (control) reply.asInstanceOf[ServerCallStreamObserver[String]].setOnCancelHandler(() => release(k))
      else Context.current.addListener(_ => release(k), dispatcher)
      Thread.sleep(800)
    case _ => reply.onError(Status.NOT_FOUND.asException)
  }

  def succeeds(by: Channel, request: String) =
    Try(ClientCalls.blockingUnaryCall(by, call, CallOptions.DEFAULT, request)).isSuccess

  def play(role: List[String]): Unit = role match {
    case List("server") => serve(call, ServerCalls.asyncUnaryCall[String, String](handle(_, _)))
    case List(scene, flow) =>
      succeeds(channel, "connect")
      for (i <- 1 to 10; k = s"$flow/$i"; request = s"$scene $k") {
        scene match {
          case "throw" =>
            require(!succeeds(channel, request))
            release(k)
          case "retry" =>
            require(if (control) succeeds(channel, request) || succeeds(channel, request) else succeeds(retrying, request))
          case "cancel" =>
            val answer = ClientCalls.futureUnaryCall(channel.newCall(call, CallOptions.DEFAULT), request)
            Thread.sleep(500)
            pay(k)
            answer.cancel(true)
        }
        expect(k, held = "paid", violated = "not-after")
        Thread.sleep(100)
      }
  }
}
