import com.sun.net.httpserver.HttpServer
import java.net._
import scala.concurrent.Await

object Main extends Service {
  def play(role: List[String]): Unit = {
    val server = HttpServer.create(new InetSocketAddress("127.0.0.1", port + 9), 0)
    server.createContext("/", exchange => {
      exchange.sendResponseHeaders(200, 0)
      val body = exchange.getResponseBody
      def tell(status: Int): Unit = { body.write(status); body.flush(); Thread.sleep(1000) }
      tell(1)
      Await.result(capture(exchange.getRequestURI.getQuery), timeout.duration)
      tell(2)
      exchange.close()
    })
    server.start()
    for (i <- 1 to 5; k = s"bytes/$i") {
      val body = URI.create(s"http://127.0.0.1:${port + 9}/?$k").toURL.openStream()
      for (_ <- 1 to 2) if (control) body.read(new Array[Byte](8)) else body.read()
      release(k)
      body.readAllBytes()
      expect(k, held = "paid", violated = "not-after")
    }
  }
}
