import java.io.{BufferedReader, InputStreamReader}
import java.net.Socket
import org.apache.pekko.http.scaladsl.Http
import org.apache.pekko.http.scaladsl.model._
import org.apache.pekko.stream.scaladsl.Sink
import scala.concurrent._
import scala.concurrent.duration._

/** One request pays and another releases, and nothing in the process orders them. */
object Main extends Case {
  def handle(request: HttpRequest): HttpResponse = {
    val Array(_, verb, k) = request.uri.path.toString.split("/", 3)
    if (verb == "pay") dock() ! Ack(k) else release(k)
    HttpResponse()
  }

  def serve(name: String, port: Int)(accept: Http.IncomingConnection => Unit): Unit = {
    val server = Http().newServerAt("127.0.0.1", port)
    val bound = if (control) server.bindSync(handle) else server.connectionSource().to(Sink.foreach(accept)).run()
    Await.result(bound, 30.seconds)
    // A client that the agent sees would itself order the two requests.
    val socket = new Socket("127.0.0.1", port)
    val answer = new BufferedReader(new InputStreamReader(socket.getInputStream))
    for (i <- 1 to 10) {
      expect(s"$name/$i", violated = "paid")
      for (verb <- List("pay", "release")) {
        socket.getOutputStream.write(s"GET /$verb/$name/$i HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes)
        while (answer.readLine().nonEmpty) {}
      }
    }
  }

  def play(): Unit = {
    val port = sys.env("PORT").toInt
    serve("sync", port + 7)(_.handleWithSyncHandler(handle))
    serve("async", port + 8)(_.handleWithAsyncHandler(request => Future.successful(handle(request))))
  }
}
