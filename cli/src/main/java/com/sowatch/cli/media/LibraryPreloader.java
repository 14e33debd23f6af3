package com.sowatch.cli.media;

import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.source.runtime.IoThreads;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.util.List;

/**
 * Loads the classes of Jackson and Netty on other threads, because a viewer's startup is mostly
 * class loading. See journal/interfaces.md.
 */
final class LibraryPreloader {
  private final List<Thread> threads =
      List.of(
          Thread.ofPlatform().daemon().start(LibraryPreloader::loadJackson),
          Thread.ofPlatform().daemon().start(LibraryPreloader::loadNetty));

  /** Call before using either library: two threads that initialize one's classes can deadlock. */
  void awaitLibraries() throws InterruptedException {
    for (Thread thread : threads) {
      thread.join();
    }
  }

  private static void loadJackson() {
    try {
      TitleDescriptor.fromJson(new byte[] {'{', '}'});
    } catch (IllegalArgumentException _) {
      // Expected. The deserializers have been built by then.
    }
  }

  private static void loadNetty() {
    new IoThreads(1, 1).close();
    var channel = new EmbeddedChannel(new HttpClientCodec());
    channel.writeOutbound(new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/"));
    channel.finishAndReleaseAll();
  }
}
