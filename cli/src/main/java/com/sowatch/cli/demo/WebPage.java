package com.sowatch.cli.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sowatch.http.Access;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** Serves the page in web/demo, which plays a local cluster's titles, on loopback. */
public final class WebPage implements AutoCloseable {
  private static final String SCRIPT_TYPE = "text/javascript; charset=utf-8";
  private static final Map<String, String> SCRIPT_FILES_BY_PATH =
      Map.of(
          "/sowatch.min.js", "sowatch.min.js",
          "/hls.min.js", "demo/hls.min.js",
          "/player.js", "demo/player.js",
          "/report.js", "demo/report.js");

  private record Settings(URI accountUrl) {}

  final HttpService http;

  /** Start {@link #http} after adding any other routes. */
  WebPage(URI accountUrl) throws IOException {
    http =
        new HttpService(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null, _ -> null);
    http.addRoute("GET", "/", Access.PUBLIC, WebPage::sendIndex);
    http.addRoute(
        "GET", "/settings.json", Access.PUBLIC, call -> call.sendJson(new Settings(accountUrl)));
    SCRIPT_FILES_BY_PATH.forEach((path, file) ->
        http.addRoute("GET", path, Access.PUBLIC, call -> sendFile(call, SCRIPT_TYPE, file)));
  }

  public static WebPage start(URI accountUrl) throws IOException {
    var page = new WebPage(accountUrl);
    page.http.start();
    return page;
  }

  public URI getUrl() {
    return URI.create("http://127.0.0.1:" + http.getLocalAddress().getPort() + "/");
  }

  @Override
  public void close() {
    http.close();
  }

  /** In a checkout, builds web/dist unless it is current. That needs Node.js and npm. */
  static void buildPackage() throws IOException, InterruptedException {
    Path script = findWebDirectory().resolve("scripts/build");
    if (Files.exists(script)) {
      Process process = new ProcessBuilder(script.toString()).redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      if (process.waitFor() != 0) {
        throw new IOException(script + " has failed. It needs Node.js 20 and npm:\n" + output);
      }
    }
  }

  /** The package is built for the first visitor, since most clusters never have one. */
  private static void sendIndex(HttpCall call) throws IOException, InterruptedException {
    try {
      buildPackage();
    } catch (IOException e) {
      throw new HttpError(503, String.valueOf(e.getMessage()));
    }
    sendFile(call, "text/html; charset=utf-8", "demo/index.html");
  }

  private static void sendFile(HttpCall call, String contentType, String file) throws IOException {
    Path path = findWebDirectory().resolve("dist").resolve(file);
    call.sendBytes(200, contentType, Files.readAllBytes(path));
  }

  /** The program's classes are below the root of a checkout or of the extracted archive. */
  private static Path findWebDirectory() throws IOException {
    String location = WebPage.class.getProtectionDomain().getCodeSource().getLocation().toString();
    for (Path path = Path.of(URI.create(location)); path != null; path = path.getParent()) {
      if (Files.exists(path.resolve("web/README.md"))) {
        return path.resolve("web");
      }
    }
    throw new IOException("no directory above " + location + " has web/README.md");
  }
}
