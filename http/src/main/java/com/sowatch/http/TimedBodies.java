package com.sowatch.http;

import com.sun.net.httpserver.HttpExchange;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;

/**
 * Request and response bodies that wait for the client at most one timeout for each {@link
 * #BLOCK_BYTES}. The time that a handler spends between reads or writes is not counted.
 */
final class TimedBodies {
  static final int BLOCK_BYTES = 64 * 1_024;

  private TimedBodies() {}

  static void replaceStreams(HttpExchange exchange, Duration timeout) {
    exchange.setStreams(
        new RequestBody(exchange.getRequestBody(), timeout),
        new BufferedOutputStream(new ResponseBody(exchange.getResponseBody(), timeout)));
  }

  /** Closing it has no effect; {@link HttpService} drains the request after the handler. */
  private static final class RequestBody extends InputStream {
    private final InputStream input;
    private final Duration timeout;
    private long blockWaitNs;
    private long blockByteCount;

    RequestBody(InputStream input, Duration timeout) {
      this.input = input;
      this.timeout = timeout;
    }

    @Override
    public int read() throws IOException {
      byte[] bytes = new byte[1];
      return readNBytes(bytes, 0, 1) == 1 ? Byte.toUnsignedInt(bytes[0]) : -1;
    }

    @Override
    public int read(byte[] bytes, int offset, int maxCount) throws IOException {
      long startNs = System.nanoTime();
      int count =
          IdleWatchdog.runWithTimeout(
              timeout.minusNanos(blockWaitNs), () -> input.read(bytes, offset, maxCount));
      blockWaitNs += System.nanoTime() - startNs;
      blockByteCount += Math.max(count, 0);
      if (blockByteCount >= BLOCK_BYTES) {
        blockWaitNs = 0;
        blockByteCount = 0;
      }
      return count;
    }
  }

  private static final class ResponseBody extends OutputStream {
    private final OutputStream output;
    private final Duration timeout;

    ResponseBody(OutputStream output, Duration timeout) {
      this.output = output;
      this.timeout = timeout;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int count) throws IOException {
      for (int sentCount = 0; sentCount < count; sentCount += BLOCK_BYTES) {
        int blockOffset = offset + sentCount;
        int blockLength = Math.min(BLOCK_BYTES, count - sentCount);
        IdleWatchdog.runActionWithTimeout(
            timeout, () -> output.write(bytes, blockOffset, blockLength));
      }
    }

    @Override
    public void flush() throws IOException {
      IdleWatchdog.runActionWithTimeout(timeout, output::flush);
    }

    @Override
    public void close() throws IOException {
      IdleWatchdog.runActionWithTimeout(timeout, output::close);
    }
  }
}
