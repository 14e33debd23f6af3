import com.google.googlejavaformat.java.Main;
import com.puppycrawl.tools.checkstyle.AbstractAutomaticBean.OutputStreamOptions;
import com.puppycrawl.tools.checkstyle.Checker;
import com.puppycrawl.tools.checkstyle.ConfigurationLoader;
import com.puppycrawl.tools.checkstyle.DefaultLogger;
import com.puppycrawl.tools.checkstyle.PropertiesExpander;
import com.puppycrawl.tools.checkstyle.api.CheckstyleException;
import java.io.File;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/**
 * Runs google-java-format and Checkstyle on the Java files that have changed since the last
 * successful run. The argument is check or format.
 */
final class CheckStyle {
  private static final Path CHECKSTYLE_CONFIG = Path.of("config/checkstyle.xml");
  private static final Path STAMP = Path.of("target/style-stamp");

  private CheckStyle() {}

  public static void main(String[] arguments) throws Exception {
    FileTime startTime = FileTime.from(Instant.now().minusSeconds(1)); // File times are coarse.
    List<String> files = findChangedFiles();
    if (files.isEmpty()) {
      return;
    }
    List<String> formatOptions =
        arguments[0].equals("format")
            ? List.of("--replace")
            : List.of("--dry-run", "--set-exit-if-changed");
    var formatter =
        new Main(new PrintWriter(System.out, true), new PrintWriter(System.err, true), System.in);
    if (formatter.format(concatenate(formatOptions, files)) != 0) {
      System.err.println("The files above are not formatted. Run tools/format.");
      System.exit(1);
    }
    if (countViolations(files) > 0) {
      System.exit(1);
    }
    Files.createDirectories(STAMP.getParent());
    Files.setLastModifiedTime(Files.writeString(STAMP, ""), startTime);
  }

  private static int countViolations(List<String> files) throws CheckstyleException {
    var checker = new Checker();
    checker.setModuleClassLoader(Checker.class.getClassLoader());
    checker.configure(
        ConfigurationLoader.loadConfiguration(
            CHECKSTYLE_CONFIG.toString(), new PropertiesExpander(System.getProperties())));
    checker.addListener(new DefaultLogger(System.out, OutputStreamOptions.NONE));
    return checker.process(files.stream().map(File::new).toList());
  }

  private static List<String> findChangedFiles() {
    boolean haveRulesChanged = isChanged(CHECKSTYLE_CONFIG) || isChanged(Path.of("pom.xml"));
    return listFiles(new File("."))
        .filter(path -> path.endsWith(".java") && (haveRulesChanged || isChanged(Path.of(path))))
        .toList();
  }

  /** Does not enter build directories, where a concurrent test run may be deleting files. */
  private static Stream<String> listFiles(File file) {
    File[] children = file.listFiles((_, name) -> !name.equals("target") && !name.equals(".git"));
    return children == null
        ? Stream.of(file.getPath())
        : Stream.of(children).flatMap(CheckStyle::listFiles);
  }

  /** A missing stamp has the time 0. */
  private static boolean isChanged(Path file) {
    return file.toFile().lastModified() >= STAMP.toFile().lastModified();
  }

  private static String[] concatenate(List<String> options, List<String> files) {
    return Stream.concat(options.stream(), files.stream()).toArray(String[]::new);
  }
}
