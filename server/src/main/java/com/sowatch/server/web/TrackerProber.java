package com.sowatch.server.web;

import com.sowatch.protocol.Probe;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.protocol.wire.ClientCodec;
import com.sowatch.source.net.UdpSocket;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tests the UDP path to the trackers while no page's request does. Thread-safe. */
final class TrackerProber implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TrackerProber.class);

  /** Enough to find the last running tracker of six within seconds. */
  private static final int PROBE_COUNT = 4;

  private final EventLoop loop;
  private final Supplier<Credential> credential;
  private final UdpSocket socket;
  private final ClientCodec codec = new ClientCodec();
  private final AtomicLong responseCount = new AtomicLong();

  /** Call it, and {@link #close}, from another thread than {@code loop}'s. */
  TrackerProber(EventLoop loop, Supplier<Credential> credential) throws IOException {
    this.loop = loop;
    this.credential = credential;
    socket = UdpSocket.bind(loop, new InetSocketAddress(0), UdpSocket.Capacity.SMALL);
    socket.startReceiving(this::countResponse);
  }

  /** Probes a random sample of {@code addresses}. */
  void sendProbes(List<InetSocketAddress> addresses) {
    if (addresses.isEmpty()) {
      return;
    }
    Credential current = credential.get();
    loop.execute(() -> {
      var random = ThreadLocalRandom.current();
      for (int index = 0; index < PROBE_COUNT; index++) {
        ByteBuffer probe = codec.sealProbe(current, new Probe(random.nextLong(), false));
        var _ = socket.write(probe, addresses.get(random.nextInt(addresses.size())));
      }
      socket.flush();
    });
  }

  long getResponseCount() {
    return responseCount.get();
  }

  @Override
  public void close() {
    socket.close();
  }

  private void countResponse(ByteBuffer datagram, InetSocketAddress sender) {
    try {
      var _ = codec.openMessage(credential.get().sessionKey(), datagram);
      responseCount.incrementAndGet();
    } catch (RejectedException e) {
      LOGGER.debug("Ignoring a datagram from {}: {}", sender, e.getMessage());
    }
  }
}
