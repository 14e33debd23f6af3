package com.sowatch.cli.web;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.sowatch.protocol.Endpoint;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;

/** A page's connection to a web gateway, on the JDK's WebSocket client. */
final class GatewaySocket implements WebSocket.Listener, AutoCloseable {
  static final int TIMEOUT_SECONDS = 40;

  record CloseFrame(int code, String reason) {}

  final BlockingQueue<byte[]> messages = new LinkedBlockingQueue<>();
  private final CompletableFuture<String> greeting = new CompletableFuture<>();
  private final CompletableFuture<CloseFrame> closeFrame = new CompletableFuture<>();
  private final ByteArrayOutputStream message = new ByteArrayOutputStream();
  private final StringBuilder text = new StringBuilder();
  private final WebSocket socket;

  /** {@code forwardedFor} is the value of X-Forwarded-For. */
  GatewaySocket(HttpClient client, URI url, String forwardedFor) {
    socket =
        client
            .newWebSocketBuilder()
            .header("X-Forwarded-For", forwardedFor)
            .buildAsync(url, this)
            .join();
  }

  void sendDatagram(Endpoint tracker, ByteBuffer sealed) {
    ByteBuffer framed = ByteBuffer.allocate(18 + sealed.remaining());
    framed.putLong(tracker.addressHigh()).putLong(tracker.addressLow());
    sendMessage(framed.putChar((char) tracker.port()).put(sealed).array());
  }

  void sendMessage(byte[] bytes) {
    socket.sendBinary(ByteBuffer.wrap(bytes), true).exceptionally(_ -> socket).join();
  }

  String awaitGreeting() throws Exception {
    return greeting.get(TIMEOUT_SECONDS, SECONDS);
  }

  CloseFrame awaitClose() throws Exception {
    return closeFrame.get(TIMEOUT_SECONDS, SECONDS);
  }

  boolean isClosed() {
    return closeFrame.isDone();
  }

  @Override
  public CompletionStage<?> onText(WebSocket sender, CharSequence part, boolean isLast) {
    text.append(part);
    if (isLast) {
      greeting.complete(text.toString());
    }
    sender.request(1);
    return null;
  }

  @Override
  public CompletionStage<?> onBinary(WebSocket sender, ByteBuffer part, boolean isLast) {
    while (part.hasRemaining()) {
      message.write(part.get());
    }
    if (isLast) {
      messages.add(message.toByteArray());
      message.reset();
    }
    sender.request(1);
    return null;
  }

  @Override
  public CompletionStage<?> onClose(WebSocket sender, int code, String reason) {
    closeFrame.complete(new CloseFrame(code, reason));
    return null;
  }

  @Override
  public void onError(WebSocket sender, Throwable error) {
    closeFrame.completeExceptionally(error);
  }

  @Override
  public void close() {
    socket.abort();
  }
}
