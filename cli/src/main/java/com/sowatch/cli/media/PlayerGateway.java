package com.sowatch.cli.media;

import com.sowatch.admin.AdminClient;
import com.sowatch.client.AccessRefusedException;
import com.sowatch.client.TitleFile;
import com.sowatch.client.TitleFiles;
import com.sowatch.client.TitleWithdrawnException;
import com.sowatch.http.Access;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService;
import com.sowatch.http.HttpService.ClientLimits;
import com.sowatch.http.HttpService.Handler;
import com.sowatch.source.http.ByteRange;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SeekableByteChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the files of an open title on loopback, as a static web server would, for any player. */
final class PlayerGateway implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PlayerGateway.class);
  private static final int BUFFER_BYTES = 64 * 1_024;

  /**
   * A paused player stops reading, and expects its connection to be open when it resumes. The send
   * buffer is small because the viewer fetches ahead of what the gateway has read.
   */
  private static final ClientLimits PLAYER_LIMITS =
      new ClientLimits(Duration.ofDays(365), 1_024, 256 * 1_024);

  private final TitleFiles files;

  private final String entityTag;

  /** The first segment of each URL path. Players infer the format from its extension. */
  private final String rootSegment;

  private final HttpService http;

  /**
   * Starts listening.
   *
   * @param uploadSwitch gets whether uploads are to be on
   * @param diagnostics supplies the JSON body of /.sowatch/diagnostics
   */
  PlayerGateway(
      String name,
      String manifestDigest,
      TitleFiles files,
      Consumer<Boolean> uploadSwitch,
      Supplier<?> diagnostics,
      int port,
      OriginPolicy origins)
      throws IOException {
    this.files = files;
    // The digest covers every file, and a tag is compared only within one URL.
    entityTag = '"' + manifestDigest + '"';
    // Players remove dot segments.
    rootSegment = name.matches("\\.\\.?") ? "title" : name;
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    http = new HttpService(address, null, _ -> null, PLAYER_LIMITS);
    http.addRoute(
        "GET",
        "/.sowatch/diagnostics",
        Access.PUBLIC,
        origins.wrapHandler(call -> call.sendJson(diagnostics.get())));
    for (String method : List.of("GET", "HEAD")) {
      http.addRoute(method, "/{path...}", Access.PUBLIC, origins.wrapHandler(this::sendFile));
    }
    http.addRoute("OPTIONS", "/{path...}", Access.PUBLIC, origins::answerPreflight);
    // No preflight allows PUT, so a web page cannot do this.
    for (String state : List.of("on", "off")) {
      Handler handler =
          call -> {
            uploadSwitch.accept(state.equals("on"));
            call.sendHeaders(204, 0);
          };
      http.addRoute("PUT", "/uploads/" + state, Access.PUBLIC, origins.wrapHandler(handler));
    }
    http.start();
  }

  /** Returns the URL of the file, master playlist or MPD. */
  URI getUri() {
    InetSocketAddress local = http.getLocalAddress();
    String address =
        NetUtil.toSocketAddressString(NetUtil.toAddressString(local.getAddress()), local.getPort());
    List<String> segments = new ArrayList<>(List.of(rootSegment));
    if (files.isDirectory()) {
      segments.addAll(List.of(files.getEntryPath().split("/", -1)));
    }
    return URI.create(
        segments.stream()
            .map(PlayerGateway::encodeSegment)
            .collect(Collectors.joining("/", "http://" + address + "/", "")));
  }

  @Override
  public void close() {
    http.close();
  }

  private static String encodeSegment(String segment) {
    return AdminClient.encodeText(segment).replace("%2E", ".");
  }

  private Optional<TitleFile> findFile(String urlPath) throws IOException {
    if (!files.isDirectory()) {
      return files
          .findFile(files.getEntryPath())
          .filter(_ -> urlPath.isEmpty() || urlPath.equals(rootSegment));
    }
    return urlPath.startsWith(rootSegment + "/")
        ? files.findFile(urlPath.substring(rootSegment.length() + 1))
        : Optional.empty();
  }

  private void sendFile(HttpCall call) throws IOException {
    LOGGER.debug("A player asks for {}", call.getPathParameter("path"));
    call.interruptOnDisconnect();
    call.setResponseHeader("Cache-Control", "no-store");
    try {
      TitleFile file =
          findFile(call.getPathParameter("path"))
              .orElseThrow(() ->
                  new HttpError(404, "the title that this viewer is watching has no such file"));
      ByteRange range =
          ByteRange.parseHeader(
              Preconditions.findApplicableRange(call, entityTag), file.byteCount());
      try (SeekableByteChannel channel =
          files.openFile(file.path(), range.offset() + range.length())) {
        if (Preconditions.isUnmodified(call, entityTag)) {
          call.setResponseHeader("ETag", entityTag);
          call.sendHeaders(304, HttpCall.UNKNOWN_LENGTH);
        } else {
          sendRange(call, file, range, channel);
          LOGGER.debug("Sent {}", file.path());
        }
      }
    } catch (TitleWithdrawnException e) {
      throw new HttpError(410, String.valueOf(e.getMessage()));
    } catch (AccessRefusedException e) {
      throw new HttpError(403, String.valueOf(e.getMessage()));
    } catch (SocketTimeoutException e) {
      throw describeFailure(e);
    }
  }

  private void sendRange(
      HttpCall call, TitleFile file, ByteRange range, SeekableByteChannel channel)
      throws IOException {
    long position = range.offset();
    long end = call.getMethod().equals("HEAD") ? position : position + range.length();
    ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(BUFFER_BYTES, end - position));
    // The first read precedes the headers, so that its failure can still be an error status.
    readChunk(channel, position, end, buffer);
    range.writeHeaders(call::setResponseHeader);
    call.setResponseHeader("ETag", entityTag);
    MediaTypes.writeHeaders(file.path(), call::setResponseHeader);
    call.sendHeaders(range.status(), range.length());
    while (position < end) {

      position += buffer.position();
      if (position == end) {
        // The viewer must not wait for a slow player to learn that this read is over.
        channel.close();
      }

      call.getResponseBody().write(buffer.array(), 0, buffer.position());
      if (buffer.position() < BUFFER_BYTES && position < end) {
        // The next read may wait for a block. A whole buffer has been sent already.
        call.getResponseBody().flush();
      }
      try {
        readChunk(channel, position, end, buffer);
      } catch (SocketTimeoutException e) {
        // The response continues after an outage, for as long as the player waits.
        LOGGER.warn("A player is waiting: {}", e.getMessage());
      }
    }
  }

  /** Reads bytes of the file from {@code position}. After a timeout the buffer is empty. */
  private static void readChunk(
      SeekableByteChannel channel, long position, long end, ByteBuffer buffer) throws IOException {
    buffer.clear().limit((int) Math.min(buffer.capacity(), end - position));
    try {
      if (buffer.hasRemaining()) {
        channel.position(position).read(buffer);
      }
    } catch (TitleWithdrawnException | AccessRefusedException | SocketTimeoutException e) {
      throw e;
    } catch (IOException e) {
      throw describeFailure(e);
    }
  }

  private static HttpError describeFailure(IOException failure) {
    if (!(failure instanceof ClosedChannelException) && !Thread.currentThread().isInterrupted()) {
      LOGGER.warn("A player's request failed: {}", failure.getMessage());
    }
    return new HttpError(502, String.valueOf(failure.getMessage()));
  }
}
