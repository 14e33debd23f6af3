package com.sowatch.source.runtime;

import com.sowatch.source.net.UdpSocket;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Event loops for the network, and a pool for hashing and files. Many viewers can share them. */
public final class IoThreads implements AutoCloseable {
  private final EventLoopGroup eventLoops;
  private final ExecutorService diskExecutor;

  public IoThreads(int eventLoopCount, int diskThreadCount) {
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            eventLoopCount,
            new DefaultThreadFactory("sowatch-network", true),
            UdpSocket.createIoHandlerFactory());
    // The queue is bounded by its users: one task for each upload slot and for each transfer.
    diskExecutor =
        Executors.newFixedThreadPool(
            diskThreadCount, new DefaultThreadFactory("sowatch-disk", true));
  }

  public EventLoopGroup getEventLoops() {
    return eventLoops;
  }

  public Executor getDiskExecutor() {
    return diskExecutor;
  }

  /** Call after closing everything that uses the threads. */
  @Override
  public void close() {
    diskExecutor.shutdown();
    try {
      diskExecutor.awaitTermination(Long.MAX_VALUE, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      diskExecutor.shutdownNow();
      Thread.currentThread().interrupt();
    }
    var unused = eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
