package com.sowatch.cli.media;

import com.sowatch.admin.AdminClient;
import com.sowatch.client.OpenTitle;
import com.sowatch.client.TitleWithdrawnException;
import com.sowatch.http.Access;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService;
import com.sowatch.http.HttpService.ClientLimits;
import com.sowatch.protocol.Endpoint;
import com.sowatch.source.http.ByteRange;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLConnection;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves an open title on loopback as an ordinary file with byte ranges, for any player. */
final class PlayerGateway implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PlayerGateway.class);
  private static final int BUFFER_BYTES = 128 * 1_024;

  /** A paused player stops reading, and expects its connection to be open when it resumes. */
  private static final ClientLimits PLAYER_LIMITS = new ClientLimits(Duration.ofDays(365), 1_024);

  /** Any other name that resolves to loopback may be a web page's, by DNS rebinding. */
  private static final Pattern HOST_PATTERN =
      Pattern.compile("(?i)(localhost|127\\.0\\.0\\.1|\\[::1])(:[0-9]+)?");

  private final OpenTitle title;
  private final HttpService http;

  PlayerGateway(OpenTitle title, int port) throws IOException {
    this.title = title;
    http =
        new HttpService(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
            null,
            _ -> null,
            PLAYER_LIMITS);
    for (String method : List.of("GET", "HEAD")) {
      http.addRoute(method, "/", Access.PUBLIC, this::sendTitle);
      http.addRoute(method, "/{name}", Access.PUBLIC, this::sendNamedTitle);
    }
    http.start();
  }

  /** The path is the title's name, because players infer the format from its extension. */
  URI getUri() {
    Endpoint address = Endpoint.fromSocketAddress(http.getLocalAddress());
    String path = AdminClient.encodeText(title.getName()).replace("%2E", ".");
    return URI.create("http://" + address + "/" + path);
  }

  @Override
  public void close() {
    http.close();
  }

  private static void checkHost(HttpCall call) throws HttpError {
    String host = call.findRequestHeader("Host");
    if (host != null && !HOST_PATTERN.matcher(host).matches()) {
      throw new HttpError(421, "the Host header is not localhost, 127.0.0.1 or [::1]");
    }
  }

  private void sendNamedTitle(HttpCall call) throws IOException {
    checkHost(call);
    if (!call.getPathParameter("name").equals(title.getName())) {
      throw new HttpError(404, "this viewer is watching another title");
    }
    sendTitle(call);
  }

  private void sendTitle(HttpCall call) throws IOException {
    checkHost(call);
    call.interruptOnDisconnect();
    boolean isHead = call.getMethod().equals("HEAD");
    String rangeHeader = call.findRequestHeader("Range");
    ByteRange range = ByteRange.parseHeader(rangeHeader, title.getTitle().byteCount());
    try (SeekableByteChannel channel = title.openChannel()) {
      ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
      long remainingBytes = isHead ? 0 : range.length();
      // The first read precedes the headers, so that its failure can still be an error status.
      readChunk(channel.position(range.offset()), buffer, remainingBytes);
      range.writeHeaders(call::setResponseHeader);
      call.setResponseHeader("Content-Type", findContentType());
      call.setResponseHeader("Cache-Control", "no-store");
      call.sendHeaders(range.status(), range.length());
      while (remainingBytes > 0) {
        call.getResponseBody().write(buffer.array(), 0, buffer.position());
        remainingBytes -= buffer.position();
        // The next read may wait for a piece.
        call.getResponseBody().flush();
        readChunk(channel, buffer, remainingBytes);
      }
    } catch (TitleWithdrawnException e) {
      throw new HttpError(410, String.valueOf(e.getMessage()));
    }
  }

  private static void readChunk(SeekableByteChannel channel, ByteBuffer buffer, long maxBytes)
      throws HttpError, TitleWithdrawnException {
    try {
      channel.read(buffer.clear().limit((int) Math.min(BUFFER_BYTES, maxBytes)));
    } catch (TitleWithdrawnException e) {
      throw e;
    } catch (IOException e) {
      if (channel.isOpen() && !Thread.currentThread().isInterrupted()) {
        LOGGER.warn("A player's request failed: {}", e.getMessage());
      }
      throw new HttpError(502, String.valueOf(e.getMessage()));
    }
  }

  /** A name never yields a type that a browser would execute. */
  private String findContentType() {
    String type = URLConnection.guessContentTypeFromName(title.getName().replace('#', '_'));
    return type != null && type.matches("(video|audio)/.*") ? type : "application/octet-stream";
  }
}
