import java.nio.ByteBuffer
import java.nio.channels.{AsynchronousFileChannel, CompletionHandler}
import java.nio.file.{Files, StandardOpenOption}
import scala.concurrent.Promise

/** Once it is paid, a flow writes a receipt, and releases when that is written. */
object Main extends Case {
  def write(whenWritten: => Unit): Unit = {
    val file = AsynchronousFileChannel.open(
      Files.createTempFile("receipt", ""), StandardOpenOption.WRITE, StandardOpenOption.DELETE_ON_CLOSE)
    file.write[Null](ByteBuffer.allocate(1), 0, null, new CompletionHandler[Integer, Null] {
      def completed(bytes: Integer, nothing: Null): Unit = { file.close(); whenWritten }
      def failed(failure: Throwable, nothing: Null): Unit = System.exit(2)
    })
  }

  def play(): Unit = flow("receipt", held = "paid paid-cause") { (k, _) =>
    capture(k).foreach { _ =>
      if (control) {
        val written = Promise[Unit]()
        written.future.foreach(_ => release(k))
        write(written.success(()))
      } else write(release(k))
    }
  }
}
