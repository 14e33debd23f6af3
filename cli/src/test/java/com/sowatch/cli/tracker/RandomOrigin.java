package com.sowatch.cli.tracker;

import com.sowatch.cli.CommandRunner;
import com.sowatch.http.Access;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpService;
import com.sowatch.source.http.ByteRange;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Random;

/** An origin that has a file of pseudorandom bytes under every name. */
final class RandomOrigin implements AutoCloseable {
  private static final int CONTENT_BYTES = 300_000;

  private final HttpService http;
  volatile boolean isChanged;

  RandomOrigin() throws IOException {
    http = new HttpService(new InetSocketAddress("127.0.0.1", 0), null, _ -> null);
    http.addRoute("GET", "/{name}", Access.PUBLIC, this::sendFile);
    http.start();
  }

  void publishTitle(CommandRunner runner, String name) {
    String url = "http://127.0.0.1:" + http.getLocalAddress().getPort() + "/" + name;
    runner.runCommand("publish", url, "--name", name, "--bitrate=4");
  }

  @Override
  public void close() {
    http.close();
  }

  private void sendFile(HttpCall call) throws IOException {
    byte[] bytes = new byte[CONTENT_BYTES];
    new Random(call.getPathParameter("name").hashCode() + (isChanged ? 1L : 0L)).nextBytes(bytes);
    ByteRange range = ByteRange.parseHeader(call.findRequestHeader("Range"), bytes.length);
    range.writeHeaders(call::setResponseHeader);
    call.sendHeaders(range.status(), range.length());
    call.getResponseBody().write(bytes, (int) range.offset(), (int) range.length());
  }
}
