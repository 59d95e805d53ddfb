package testapp

import io.grpc._
import io.grpc.MethodDescriptor.MethodType
import io.grpc.netty.shaded.io.grpc.netty.{NettyChannelBuilder, NettyServerBuilder}
import io.grpc.stub.{ClientCalls, ServerCallStreamObserver, ServerCalls, StreamObserver}
import java.io.{ByteArrayInputStream, InputStream}
import java.net.InetSocketAddress
import java.util.{List => JavaList, Map => JavaMap}
import java.util.concurrent.LinkedBlockingQueue
import scala.language.existentials
import scala.util.Try
import testapp.CallClaims._

/** Unary and streamed calls, with callbacks on a pool and on the connection's own thread. */
final class GrpcScenes(shared: Shared) extends TwoEnds(shared) {
  import shared._

  private val responses = new LinkedBlockingQueue[StreamObserver[String]]

  private object Text extends MethodDescriptor.Marshaller[String] {
    def stream(text: String): InputStream = new ByteArrayInputStream(text.getBytes)
    def parse(in: InputStream): String = new String(in.readAllBytes())
  }

  private def method(kind: MethodType) =
    MethodDescriptor.newBuilder(Text, Text).setType(kind).setFullMethodName(s"Test/$kind").build()
  private val unary = method(MethodType.UNARY)
  private val streamed = method(MethodType.BIDI_STREAMING)

  private val service = ServerServiceDefinition.builder("Test")
    .addMethod(unary, ServerCalls.asyncUnaryCall[String, String] { (text, response) =>
      atServer.add()
      response.onNext(text)
      response.onCompleted()
    })
    .addMethod(streamed, ServerCalls.asyncBidiStreamingCall[String, String] { response =>
      responses.add(response)
      marking(atServer)
    })
    .build()

  /** Sends a note for each message, and for the end. */
  private def marking(marks: Marks) = new StreamObserver[String] {
    def onNext(text: String): Unit = marks.add()
    def onError(failure: Throwable): Unit = marks.add()
    def onCompleted(): Unit = marks.add()
  }

  // Netty's builders have other superclasses in older releases, so only the base types are named.
  private def serverBuilder(served: ServerServiceDefinition): ServerBuilder[_] = {
    val builder: ServerBuilder[_] = NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0))
    builder.addService(served)
    builder
  }

  private def channelBuilder(server: Server): ManagedChannelBuilder[_] = {
    val builder: ManagedChannelBuilder[_] = NettyChannelBuilder.forAddress("127.0.0.1", server.getPort)
    builder.usePlaintext()
    builder
  }

  def playAll(): Unit = for (direct <- List(false, true)) {
    val builder = serverBuilder(service)
    if (direct) builder.directExecutor()
    val server = builder.build().start()
    def connect(): Channel = {
      val channel = channelBuilder(server)
      if (direct) channel.directExecutor()
      channel.build()
    }
    // A channel's first call waits for its addresses.
    for ((name, scene) <- scenes) {
      val channel = connect()
      for (round <- List("first", "later")) play(s"grpc-$name-$round-${if (direct) "direct" else "pooled"}")(scene(channel))
    }
  }

  /** One end fails or gives up, and the other acts on that. */
  def playFailures(): Unit = {
    val handlers = new LinkedBlockingQueue[StreamObserver[String] => Unit]
    val scripted = ServerServiceDefinition.builder("Test")
      .addMethod(unary, ServerCalls.asyncUnaryCall[String, String]((_, response) => take(handlers)(response)))
    val server = serverBuilder(scripted.build()).build().start()
    val policy = JavaMap.of[String, Any]("maxAttempts", 2.0, "initialBackoff", "0.01s", "maxBackoff", "0.01s",
      "backoffMultiplier", 1.0, "retryableStatusCodes", JavaList.of("UNAVAILABLE"))
    val methods = JavaMap.of[String, Any]("name", JavaList.of(JavaMap.of("service", "Test")), "retryPolicy", policy)
    val retrying = channelBuilder(server)
    retrying.defaultServiceConfig(JavaMap.of("methodConfig", JavaList.of[Any](methods)))
    retrying.enableRetry()
    val channel = retrying.build()
    def ask() = Try(ClientCalls.blockingUnaryCall(channel, unary, CallOptions.DEFAULT, "x"))

    /** `start` makes a call, and returns what cancels it. */
    def cancels(start: => () => Unit): Unit = {
      val served = new LinkedBlockingQueue[(Note, Context, ServerCallStreamObserver[String])]
      handlers.add { response =>
        val listening = mark()
        Context.current.addListener(_ => atServer.add(), system.dispatcher)
        served.add((listening, Context.current.withCancellation(), response.asInstanceOf[ServerCallStreamObserver[String]]))
      }
      val cancel = step(start)
      val (listening, context, response) = take(served)
      val (cancelled, told) = (markAnd(cancel()), atServer.next())
      crosses(cancelled, told)
      Claims.before(listening, told)
      crosses(cancelled, step { while (!context.isCancelled) Thread.sleep(1); mark() })
      crosses(cancelled, step { while (!response.isCancelled) Thread.sleep(1); mark() })
    }

    play("grpc-handler-throws") {
      handlers.add { _ => atServer.add(); throw new scala.util.control.NoStackTrace {} }
      val heard = step { ask(); mark() }
      crosses(atServer.next(), heard)
    }
    play("grpc-tries-again") {
      handlers.add { response => atServer.add(); response.onError(Status.UNAVAILABLE.asException) }
      handlers.add { response => atServer.add(); response.onNext("x"); response.onCompleted() }
      val (asked, _, heard) = step((mark(), ask().get, mark()))
      val (first, second) = (atServer.next(), atServer.next())
      crosses(first, second)
      byHeaders(asked, second)
      byHeaders(second, heard)
    }
    play("grpc-cancels")(cancels {
      val answer = ClientCalls.futureUnaryCall(call(channel), "x")
      () => answer.cancel(true)
    })
    play("grpc-context-cancels")(cancels {
      val context = Context.current.withCancellation()
      context.run(() => ClientCalls.futureUnaryCall(call(channel), "x"))
      () => context.cancel(null)
    })
  }

  private def scenes = List[(String, Channel => Unit)](
    "async" -> async, "blocking" -> blocking, "future" -> future, "streams" -> streams, "iterator" -> iterator,
    "shared" -> sharedCall, "credentials" -> credentials, "lateAnswer" -> lateAnswer)

  private def call(channel: Channel) = channel.newCall(unary, CallOptions.DEFAULT)

  private def async(channel: Channel): Unit = {
    def once() = (markAnd(ClientCalls.asyncUnaryCall(call(channel), "x", marking(atClient))), atServer.next(), atClient.next(), atClient.next())
    val (asked, served, heard, ended) = once()
    byHeaders(asked, served, isDirect = true)
    byHeaders(served, heard, isDirect = true)
    Claims.before(asked, heard)
    Claims.before(heard, ended)
    val (_, servedNext, heardNext, _) = once()
    apart(asked, servedNext)
    apart(served, servedNext)
    apart(served, heardNext)
  }

  private def blocking(channel: Channel): Unit = waits(ClientCalls.blockingUnaryCall(channel, unary, CallOptions.DEFAULT, "x"))

  private def future(channel: Channel): Unit = waits(ClientCalls.futureUnaryCall(call(channel), "x").get())

  private def waits(answer: => String): Unit = {
    val (asked, _, heard) = step((mark(), answer, mark()))
    val served = atServer.next()
    byHeaders(asked, served, isDirect = true)
    byHeaders(served, heard, isDirect = true)
  }

  private def iterator(channel: Channel): Unit = {
    val answers = ClientCalls.blockingServerStreamingCall(channel, streamed, CallOptions.DEFAULT, "x")
    val (response, _, _) = (take(responses), atServer.next(), atServer.next())
    val first = markAnd(response.onNext("x"))
    byHeaders(first, step { answers.next(); mark() })
    crosses(markAnd(response.onNext("y")), step { answers.next(); mark() })
    crosses(markAnd(response.onCompleted()), step { answers.hasNext; mark() })
  }

  /** One step runs the callback that queues the answer, and another takes that. */
  private def sharedCall(channel: Channel): Unit = {
    val call = ClientCalls.blockingBidiStreamingCall(channel, streamed, CallOptions.DEFAULT)
    step(call.write("x"))
    val (response, _) = (take(responses), atServer.next())
    val sent = markAnd(response.onNext("x"))
    byHeaders(sent, step { call.hasNext; mark() })
    byHeaders(sent, step { call.read(); mark() })
    crosses(markAnd(response.onCompleted()), step { call.read(); mark() })
  }

  private def credentials(channel: Channel): Unit = {
    val appliers = new LinkedBlockingQueue[CallCredentials.MetadataApplier]
    val options = CallOptions.DEFAULT.withCallCredentials((_, _, applier) => appliers.add(applier))
    val asked = markAnd(ClientCalls.asyncUnaryCall(channel.newCall(unary, options), "x", marking(atClient)))
    val allowed = markAnd(take(appliers).apply(new Metadata))
    val (served, heard, _) = (atServer.next(), atClient.next(), atClient.next())
    byHeaders(asked, served, isDirect = true)
    byHeaders(allowed, served)
    byHeaders(served, heard, isDirect = true)
    step(ClientCalls.blockingUnaryCall(channel, unary, CallOptions.DEFAULT, "x"))
    val servedNext = atServer.next()
    apart(asked, servedNext)
    apart(allowed, servedNext)
  }

  /** The request does not cause the step that answers it. */
  private def lateAnswer(channel: Channel): Unit = {
    val asked = markAnd(ClientCalls.asyncBidiStreamingCall(channel.newCall(streamed, CallOptions.DEFAULT), marking(atClient)))
    val response = take(responses)
    step { response.onNext("x"); response.onCompleted() }
    stepCauses(asked, atClient.next())
    stepCauses(asked, atClient.next())
  }

  private def streams(channel: Channel): Unit = {
    val requests = ClientCalls.asyncBidiStreamingCall(channel.newCall(streamed, CallOptions.DEFAULT), marking(atClient))
    crosses(markAnd(requests.onNext("x")), atServer.next())
    val response = take(responses)
    byHeaders(markAnd(response.onNext("x")), atClient.next())
    crosses(markAnd(response.onNext("y")), atClient.next())
    crosses(markAnd(requests.onNext("y")), atServer.next())
    crosses(markAnd(requests.onCompleted()), atServer.next())
    crosses(markAnd(response.onError(Status.ABORTED.asException)), atClient.next())
  }
}
