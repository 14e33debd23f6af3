import com.puppycrawl.tools.checkstyle.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Runs google-java-format and Checkstyle on every Java file. The argument is check or format. */
final class CheckStyle {
  private CheckStyle() {}

  public static void main(String[] arguments) throws Exception {
    List<String> files = findJavaFiles();
    List<String> formatOptions =
        arguments[0].equals("format")
            ? List.of("--replace")
            : List.of("--dry-run", "--set-exit-if-changed");
    var formatter =
        new com.google.googlejavaformat.java.Main(
            new PrintWriter(System.out, true), new PrintWriter(System.err, true), System.in);
    if (formatter.format(concatenate(formatOptions, files)) != 0) {
      System.err.println("The files above are not formatted. Run tools/format.");
      System.exit(1);
    }
    Main.main(concatenate(List.of("-c", "config/checkstyle.xml"), files));
  }

  private static List<String> findJavaFiles() throws IOException {
    try (Stream<Path> paths = Files.walk(Path.of("."))) {
      return paths
          .map(Path::toString)
          .filter(path -> path.endsWith(".java") && !path.contains("/target/"))
          .toList();
    }
  }

  private static String[] concatenate(List<String> options, List<String> files) {
    return Stream.concat(options.stream(), files.stream()).toArray(String[]::new);
  }
}
