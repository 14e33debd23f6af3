import com.sowatch.client.HttpAccountClient;
import com.sowatch.client.TitleFile;
import com.sowatch.client.TitleFiles;
import com.sowatch.client.Viewer;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Saves a title as a new file, or an HLS or DASH title as a new directory. docs/sdk.md shows how to
 * run it.
 */
final class SaveTitle {
  private SaveTitle() {}

  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 4) {
      System.err.println("Usage: SaveTitle ACCOUNT_URL STATE_DIRECTORY TITLE OUTPUT_PATH");
      System.exit(2);
    }
    var account = new HttpAccountClient(URI.create(arguments[0]));
    Path output = Path.of(arguments[3]).toAbsolutePath().normalize();
    try (Viewer viewer = Viewer.createBuilder(account, Path.of(arguments[1])).start()) {
      TitleFiles files = viewer.openTitle(arguments[2]).getFiles();
      if (files.isDirectory()) {
        Files.createDirectory(output);
      }
      for (TitleFile file : files.listFiles()) {
        Path target = files.isDirectory() ? output.resolve(file.path()).normalize() : output;
        if (!target.startsWith(output)) {
          throw new IOException("path " + file.path() + " is outside " + output);
        }
        Files.createDirectories(target.getParent());
        try (InputStream input = Channels.newInputStream(files.openFile(file.path()))) {
          Files.copy(input, target);
        }
      }
      System.out.println(viewer.getStatistics());
    }
  }
}
