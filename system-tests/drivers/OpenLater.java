import com.sowatch.client.HttpAccountClient;
import com.sowatch.client.Viewer;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Starts a viewer, and opens a title once the file "rotated" exists. Exits with 10 after a timeout.
 * Arguments: ACCOUNT_URL TITLE TIMEOUT_SECONDS.
 */
final class OpenLater {
  public static void main(String[] arguments) throws Exception {
    var account = new HttpAccountClient(URI.create(arguments[0]));
    try (Viewer viewer = Viewer.createBuilder(account, Path.of("state")).start()) {
      System.out.println("ready");
      while (!Files.exists(Path.of("rotated"))) {
        Thread.sleep(100);
      }
      long startNs = System.nanoTime();
      for (int attemptCount = 1; ; attemptCount++) {
        long elapsedSeconds = (System.nanoTime() - startNs) / 1_000_000_000;
        try {
          viewer.openTitle(arguments[1]).openChannel().read(ByteBuffer.allocate(1));
          System.out.printf("the title opened after %d s%n", elapsedSeconds);
          return;
        } catch (IOException e) {
          System.out.printf(
              "%d opens in %d s failed: %s%n", attemptCount, elapsedSeconds, e.getMessage());
        }
        if (elapsedSeconds >= Long.parseLong(arguments[2])) {
          System.exit(10);
        }
        Thread.sleep(5_000);
      }
    }
  }
}
