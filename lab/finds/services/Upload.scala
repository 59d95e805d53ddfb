import com.sun.net.httpserver.HttpServer
import java.io.InputStream
import java.net.http.{HttpClient, HttpRequest, HttpResponse}
import java.net.{InetSocketAddress, URI}
import scala.concurrent.Await

/** Gives two chunks, one of them only once the payment is captured. */
class Receipt(k: String) extends InputStream {
  import Main._
  private var reads = 0

  def read(): Int = throw new UnsupportedOperationException

  override def read(into: Array[Byte], from: Int, length: Int): Int = {
    reads += 1
    if (reads == (if (control) 1 else 2)) Await.result(capture(k), timeout.duration)
    if (reads > 2) -1 else length
  }
}

object Main extends Service {
  def play(role: List[String]): Unit = role match {
    case List("docks") =>
      val server = HttpServer.create(new InetSocketAddress("127.0.0.1", port + 40), 0)
      server.createContext("/", exchange => {
        exchange.getRequestBody.readAllBytes()
        release(exchange.getRequestURI.getPath.tail)
        exchange.sendResponseHeaders(204, -1)
        exchange.close()
      })
      server.start()
    case List(flow) =>
      val client = HttpClient.newHttpClient
      for (i <- 1 to 10; k = s"$flow/$i") {
        val body = HttpRequest.BodyPublishers.ofInputStream(() => new Receipt(k))
        val request = HttpRequest.newBuilder(URI.create(s"http://127.0.0.1:${port + 40}/$k")).POST(body).build
        client.sendAsync(request, HttpResponse.BodyHandlers.discarding).join()
        expect(k, held = "paid", violated = "not-after")
        Thread.sleep(100)
      }
  }
}
