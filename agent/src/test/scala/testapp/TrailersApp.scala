package testapp

import io.grpc._
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder
import io.grpc.stub.ClientCalls
import java.io.{ByteArrayInputStream, InputStream}
import org.apache.pekko.actor.ActorSystem
import org.apache.pekko.http.scaladsl.Http
import org.apache.pekko.http.scaladsl.model._
import org.apache.pekko.http.scaladsl.model.headers.RawHeader
import scala.concurrent.Await

/** A server answers grpc-java with headers alone: with a status of gRPC's, or as if it knew no gRPC. Prints each failure. */
object TrailersApp {
  private object Text extends MethodDescriptor.Marshaller[String] {
    def stream(text: String): InputStream = new ByteArrayInputStream(text.getBytes)
    def parse(in: InputStream): String = new String(in.readAllBytes())
  }

  def main(arguments: Array[String]): Unit = Scene.main { () =>
    implicit val system: ActorSystem = ActorSystem("trailers", Scene.config("pekko.http.server.preview.enable-http2 = on"))
    val shared = new Shared(system)
    val grpc = ContentType(MediaType.customBinary("application", "grpc+proto", MediaType.NotCompressible))
    val answers = Map(
      "status" -> HttpResponse(headers = List(RawHeader("grpc-status", "5")), entity = HttpEntity.empty(grpc)),
      "missing" -> HttpResponse(StatusCodes.NotFound),
      "text" -> HttpResponse(StatusCodes.BadRequest, entity = "no"))
    val answered = new java.util.concurrent.LinkedBlockingQueue[Note]
    val server = Await.result(
      Http().newServerAt("127.0.0.1", 0).bind { request =>
        request.entity.toStrict(shared.patience).map { _ =>
          answered.add(shared.mark())
          answers(request.uri.path.reverse.head.toString)
        }(system.dispatcher)
      }, shared.patience)
    val channel = NettyChannelBuilder.forAddress("127.0.0.1", server.localAddress.getPort).usePlaintext().build()
    for (name <- answers.keys) shared.play(name) {
      val method = MethodDescriptor.newBuilder(Text, Text).setType(MethodDescriptor.MethodType.UNARY).setFullMethodName(s"Test/$name").build()
      try ClientCalls.blockingUnaryCall(channel, method, CallOptions.DEFAULT, "x")
      catch { case failure: StatusRuntimeException => println(s"FAILURE ${failure.getMessage} ${failure.getTrailers}".replace('\n', ' ')) }
      val after = shared.mark()
      if (name == "status") Claims.before(shared.take(answered), after) else shared.take(answered)
    }
  }
}
