import org.apache.pekko.http.scaladsl.Http
import org.apache.pekko.http.scaladsl.model._
import org.apache.pekko.http.scaladsl.model.ws.{Message, TextMessage}
import org.apache.pekko.http.scaladsl.server.Directives._
import org.apache.pekko.http.scaladsl.server.Route
import org.apache.pekko.stream.scaladsl.{Flow, Sink, Source}
import org.apache.pekko.util.ByteString
import scala.concurrent.duration._
import scala.concurrent.{Await, ExecutionContext}
import scala.sys.process._

/** Each kind of response comes after its own route and no other, however it is served. The server's end comes after all. */
object Main extends Case {
  val text = ContentTypes.`text/plain(UTF-8)`

  def answer(kind: String, act: () => Unit): Route = {
    def row(any: Any) = { act(); ByteString("row") }
    def stream(rows: Source[ByteString, Any]) = complete(HttpEntity(text, rows))
    kind match {
      case "strict" => withRequestTimeout(9.seconds)(complete(HttpEntity(text, row(()))))
      case "mapped" => stream(Source.single(1).map(row))
      case "later"  => onSuccess(lookUp(10))(_ => stream(Source.single(1).map(row)))
      case "nested" => stream(Source(1 to 2).flatMapConcat(n => Source(n until 2).map(row)))
      case "async"  => stream(Source.single(1).map(row).async)
      case "slow"   => stream(Source.single(1).mapAsync(1)(_ => lookUp(10)).map(row))
      case "long"   => stream(Source(1 to 100000).map(n => if (n == 100000) row(n) else ByteString("row")))
      case "made"   => stream(Source.single(ByteString("row")).mapMaterializedValue(row))
      case "left" =>
        val ticks = Source.tick(0.millis, 20.millis, ByteString("row"))
        stream(ticks.watchTermination()((_, end) => end.onComplete(row)(ExecutionContext.parasitic)))
      case "socket" =>
        val out = Source.single(1).map[Message](n => TextMessage(row(n).utf8String))
        handleWebSocketMessages(Flow.fromSinkAndSource(Sink.ignore, out))
    }
  }

  def play(): Unit = {
    val route = parameters("k", "kind") { (k, kind) =>
      path(Segment) {
        case "pay"     => answer(kind, () => dock() ! Ack(k))
        case "release" => answer(kind, () => release(k))
        // Pekko does not terminate an upgraded connection.
        case "cut" => answer(kind, () => { release(k); expect(k, held = "paid", violated = "unpaid") })
        case _         => dock() ! Ack(k); answer(kind, () => release(k))
      }
    }
    val upgrade = Seq("Connection: Upgrade", "Upgrade: websocket", "Sec-WebSocket-Version: 13", "Sec-WebSocket-Key: " + "A" * 22 + "==")
    Thread.sleep(4000)
    for ((way, at) <- List("function", "flow", "http2", "upgraded").zipWithIndex) {
      val port = sys.env("PORT").toInt + 6 + at
      val builder = Http().newServerAt("127.0.0.1", port).adaptSettings(_.withEnableHttp2(at >= 2))
      dock() ! Ack(s"$way-bound/1")
      val binding = Await.result(if (way == "flow") builder.bindFlow(route) else builder.bind(route), 30.seconds)
      def curl(kind: String, k: String, verbs: String*) = {
        val options = Map("http2" -> "--http2-prior-knowledge", "upgraded" -> "--http2").get(way).toSeq ++
          (if (kind == "socket") upgrade.flatMap(Seq("-H", _)) else Nil) ++
          (if (Set("left", "socket")(kind) && !k.contains("cut")) Seq("-m", "0.5") else Nil) ++
          // curl gives up if it finds over 32 KB behind the answer to an upgrade, and the last row is then never made.
          (if (kind == "long") Seq("--retry", "9", "--retry-all-errors", "--retry-delay", "1") else Nil)
        Seq("curl", "-s", "--noproxy", "*") ++ options ++ verbs.map(verb => s"http://127.0.0.1:$port/$verb?k=$k&kind=$kind")
      }
      def get(kind: String, k: String, verbs: String*) = curl(kind, k, verbs: _*) ! ProcessLogger(_ => ())
      val streamed = List("mapped", "later", "nested", "async", "slow", "long", "made", "left") ++ Option.when(at < 2)("socket")
      for (kind <- "strict" :: (if (control) Nil else streamed)) {
        expect(s"$way-$kind-own/1", held = "paid", violated = "unpaid")
        get(kind, s"$way-$kind-own/1", "both")
        for (i <- 1 to 2) {
          val k = s"$way-$kind-stranger/$i"
          expect(k, held = "unpaid", violated = "paid")
          // Some releases of curl cannot use a connection again that began as HTTP/2.
          if (i == 1 && way != "http2") get(kind, k, "pay", "release") else List("pay", "release").foreach(get(kind, k, _))
        }
      }
      if (!control) {
        expect(s"$way-bound/1", held = "paid", violated = "unpaid")
        get("mapped", s"$way-bound/1", "release")
        curl("left", s"$way-cut/1", "cut").run(ProcessLogger(_ => ()))
        val drained = for (kind <- List("strict", "mapped", "slow")) yield s"$way-$kind-drained/1" -> kind
        for ((k, kind) <- drained) get(kind, k, "pay")
        Thread.sleep(500)
        dock() ! Ack(s"$way-cut/1")
        Await.result(binding.terminate(200.millis), 30.seconds)
        for ((k, _) <- drained) {
          expect(k, held = "paid", violated = "unpaid")
          release(k)
        }
      }
    }
    Thread.sleep(1000)
  }
}
