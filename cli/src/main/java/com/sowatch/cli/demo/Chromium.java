package com.sowatch.cli.demo;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A headless Chromium with one window. It never outlives this process, even after SIGKILL. */
final class Chromium implements AutoCloseable {
  private static final List<String> PROGRAM_NAMES =
      List.of("chromium", "chromium-browser", "google-chrome");

  private static final List<String> OPTIONS =
      List.of(
          "--headless",
          "--remote-debugging-port=0",
          "--disable-gpu",
          "--no-first-run",
          "--no-proxy-server",
          "--disable-background-networking",
          "--disable-component-update",
          "--disable-dev-shm-usage",
          "--disable-sync",
          "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
          "--allow-loopback-in-peer-connection",
          "--disable-features=WebRtcHideLocalIpsWithMdns");

  /** The shell's input ends when this process does, however it ends. */
  private static final String WATCHDOG_SCRIPT =
      "\"$@\" & trap '' INT TERM HUP; read _; kill $!; wait $!";

  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

  private final Process watchdog;

  Chromium(Path program, URI url, Path directory) throws IOException {
    List<String> command = new ArrayList<>(List.of("sh", "-c", WATCHDOG_SCRIPT, "sh"));
    command.add(program.toString());
    command.addAll(OPTIONS);
    if (System.getProperty("user.name").equals("root")) {
      command.add("--no-sandbox"); // Chromium refuses to run as root with its sandbox.
    }
    command.addAll(List.of("--user-data-dir=" + directory, url.toString()));
    watchdog =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(new File(directory + ".log"))
            .start();
  }

  static Path findProgram() throws IOException {
    String setting = System.getenv("SOWATCH_CHROMIUM");
    List<Path> candidates = new ArrayList<>();
    if (setting != null) {
      candidates.add(Path.of(setting));
    } else {
      String searchPath = Objects.requireNonNullElse(System.getenv("PATH"), "");
      for (String directory : searchPath.split(File.pathSeparator, -1)) {
        PROGRAM_NAMES.forEach(name -> candidates.add(Path.of(directory, name)));
      }
    }
    return candidates.stream()
        .filter(Files::isExecutable)
        .findFirst()
        .orElseThrow(() ->
            new IOException(
                "Chromium was not found. Install it, or set SOWATCH_CHROMIUM to its program"));
  }

  @Override
  public void close() throws IOException, InterruptedException {
    List<ProcessHandle> processes = watchdog.descendants().toList();
    watchdog.getOutputStream().close();
    watchdog.waitFor(STOP_TIMEOUT);
    // A process that is still exiting would write to the profile while that is being deleted.
    processes.forEach(ProcessHandle::destroyForcibly);
  }
}
