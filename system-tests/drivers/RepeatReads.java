import com.sowatch.client.HttpAccountClient;
import com.sowatch.client.Viewer;
import java.io.OutputStream;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** Copies a title. Arguments: ACCOUNT_URL TITLE READ_TIMEOUT_MS MAX_SECONDS OUTPUT_FILE. */
final class RepeatReads {
  public static void main(String[] arguments) throws Exception {
    var account = new HttpAccountClient(URI.create(arguments[0]));
    Duration readTimeout = Duration.ofMillis(Long.parseLong(arguments[2]));
    try (Viewer viewer =
            Viewer.createBuilder(account, Path.of("state")).setReadTimeout(readTimeout).start();
        SeekableByteChannel channel = viewer.openTitle(arguments[1]).openChannel();
        OutputStream output = Files.newOutputStream(Path.of(arguments[4]))) {
      long startNs = System.nanoTime();
      long maxNs = Duration.ofSeconds(Long.parseLong(arguments[3])).toNanos();
      ByteBuffer buffer = ByteBuffer.allocate(65_536);
      int timeoutCount = 0;
      while (channel.position() < channel.size() && System.nanoTime() - startNs < maxNs) {
        try {
          output.write(buffer.array(), 0, channel.read(buffer.clear()));
        } catch (SocketTimeoutException e) {
          timeoutCount++;
        }
      }
      System.out.printf(
          "%d timeouts in %.0f s%n", timeoutCount, (System.nanoTime() - startNs) / 1e9);
    }
  }
}
