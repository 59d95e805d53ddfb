package testapp

import java.net.{InetAddress, InetSocketAddress}
import java.nio.ByteBuffer
import java.nio.channels._
import java.nio.file.StandardOpenOption.{DELETE_ON_CLOSE, READ, WRITE}
import java.nio.file.Files
import java.util.concurrent.TimeUnit.MINUTES

/** A handler of one of the JDK's channels is a callback of whoever has begun the operation. */
final class ChannelScenes(shared: Shared) {
  private val heard = new Marks(shared)

  private def handler[V] = new CompletionHandler[V, String] {
    def completed(result: V, attachment: String): Unit = heard.add()
    def failed(failure: Throwable, attachment: String): Unit = heard.add()
  }

  private def byte = ByteBuffer.allocate(1)

  def playAll(): Unit = shared.play("channels") {
    val file = AsynchronousFileChannel.open(Files.createTempFile("channel", ""), READ, WRITE, DELETE_ON_CLOSE)
    val server = AsynchronousServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress, 0))
    val client = AsynchronousSocketChannel.open()
    val operations = List[() => Unit](
      () => file.write(byte, 0, "", handler[Integer]),
      () => file.read(byte, 0, "", handler[Integer]),
      () => file.lock("", handler[FileLock]),
      () => client.connect(server.getLocalAddress, "", handler[Void]),
      () => server.accept("", handler[AsynchronousSocketChannel]),
      () => client.write(byte, "", handler[Integer]),
      () => client.write(Array(byte), 0, 1, 1, MINUTES, "", handler[java.lang.Long]),
      () => { client.close(); client.read(byte, "", handler[Integer]) })
    val flows = operations.map(begin => (shared.request(begin()), heard.next()))
    for ((asked, sent) <- flows) Claims.causes(asked, sent)
    for (((_, earlier), (_, later)) <- flows.zip(flows.tail)) Claims.notBefore(earlier, later)
    List(file, server).foreach(_.close())
  }
}
