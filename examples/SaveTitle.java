import com.sowatch.client.HttpAccountClient;
import com.sowatch.client.Viewer;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads a title through the SDK into a new file. docs/sdk.md shows how to run it. */
final class SaveTitle {
  private SaveTitle() {}

  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 4) {
      System.err.println("Usage: SaveTitle ACCOUNT_URL STATE_DIRECTORY TITLE OUTPUT_FILE");
      System.exit(2);
    }
    var account = new HttpAccountClient(URI.create(arguments[0]));
    try (Viewer viewer = Viewer.createBuilder(account, Path.of(arguments[1])).start();
        InputStream video = Channels.newInputStream(viewer.openTitle(arguments[2]).openChannel())) {
      Files.copy(video, Path.of(arguments[3]));
      System.out.println(viewer.getStatistics());
    }
  }
}
