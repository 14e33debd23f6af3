import com.sowatch.client.HttpAccountClient;
import com.sowatch.client.Viewer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;

/** Starts and closes a viewer. Arguments: ACCOUNT_URL STATE_DIRECTORY IS_INTERRUPTED. */
final class InterruptStart {
  public static void main(String[] arguments) throws Exception {
    var account = new HttpAccountClient(URI.create(arguments[0]));
    Path credentialFile = Path.of(arguments[1], "credential");
    String previousCredential = Files.readString(credentialFile);
    var thread =
        new Thread(() -> {
          try (Viewer viewer = Viewer.createBuilder(account, Path.of(arguments[1])).start()) {
            System.out.println("start returned a viewer");
          } catch (IOException e) {
            System.out.println("start threw " + e);
          }
        });
    thread.start();
    while (thread.isAlive() && Files.readString(credentialFile).equals(previousCredential)) {
      Thread.sleep(1);
    }
    if (Boolean.parseBoolean(arguments[2])) {
      Thread.sleep(20);
      thread.interrupt();
    }
    thread.join();
  }
}
