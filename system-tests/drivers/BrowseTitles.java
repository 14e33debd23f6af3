import com.sowatch.client.HttpAccountClient;
import com.sowatch.client.OpenTitle;
import com.sowatch.client.Viewer;
import java.io.InputStream;
import java.net.URI;
import java.nio.channels.Channels;
import java.nio.file.Path;

/** Reads the start of each title, and prints the live heap. Arguments: ACCOUNT_URL TITLE... */
final class BrowseTitles {
  public static void main(String[] arguments) throws Exception {
    var account = new HttpAccountClient(URI.create(arguments[0]));
    try (Viewer viewer =
        Viewer.createBuilder(account, Path.of("state")).setCacheBytes(400).start()) {
      for (int index = 1; index < arguments.length; index++) {
        try (OpenTitle title = viewer.openTitle(arguments[index]);
            InputStream input = Channels.newInputStream(title.openChannel())) {
          input.readNBytes(200);
        }
        System.gc();
        long heapBytes = Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
        System.out.printf("open %d: %d MB of live heap%n", index, heapBytes / 1_000_000);
      }
    }
  }
}
