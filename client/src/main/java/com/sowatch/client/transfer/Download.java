package com.sowatch.client.transfer;

import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.Numbers;
import com.sowatch.source.http.PieceProtocol;
import com.sowatch.source.runtime.MonotonicClock;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One GET of a resource whose length is known or bounded, from an offset to its end, or of a range.
 */
public final class Download {
  /** Most overlapping requests are cancelled before they need more memory than this. */
  private static final int INITIAL_CAPACITY_BYTES = 64 * 1_024;

  /** Session tickets and response headers, which precede the body, stay below this. */
  private static final int MAX_PREAMBLE_BYTES = 2_048;

  private static final int MAX_TLS_RECORD_BYTES = 16_384;

  final SourceAddress source;
  final String path;
  final String authorization;
  final int offset;
  private int resourceLength;
  private int maxResourceLength;
  private final Consumer<@Nullable FailureKind> callback;
  private byte[] bytes = new byte[0];

  /** The offset in the resource at which {@link #bytes} begins. */
  private int bytesOffset;

  private int receivedBytes;

  // The first chunk of the body, and when the latest one arrived.
  private int firstChunkBytes;
  private long firstChunkMs;
  private long latestChunkMs;

  /** The bytes of the body that TCP has delivered and TLS has not, by estimate. */
  private long pendingBytes = -MAX_PREAMBLE_BYTES;

  private boolean isEnded;
  @Nullable Channel channel;

  /** Takes the place of {@link #channel} for a host outside the piece protocol. */
  @Nullable HttpFetch fetch;

  /** The bytes that {@link #fetch} has received and will deliver together. */
  int bufferedBytes;

  /** What such a host did wrong, in words. */
  @Nullable String error;

  /** The first byte of a request with a last one, or -1. */
  long rangeOffset = -1;

  /** The request was sent on an idle connection, which may have died without a reset. */
  volatile boolean isConnectionReused;

  boolean isCompressionAllowed;
  boolean isCompressed;

  private Runnable progressListener = () -> {};

  /** The response's HTTP status, or 0. */
  int status;

  /** The response's {@link PieceProtocol#VERSION_HEADER}, or 0. */
  long titleVersion;

  /** The response's {@link PieceProtocol#AGE_HEADER}, or {@link Long#MAX_VALUE}. */
  long ageSeconds = Long.MAX_VALUE;

  /** The shortest round trip of the TCP connection's handshakes, or 0. */
  int roundTripMs;

  /**
   * Describes a download; {@link Downloader#startDownload} starts it.
   *
   * @param callback gets the failure, or null after the last byte; not called after {@link #cancel}
   */
  public Download(
      SourceAddress source,
      String path,
      String authorization,
      int offset,
      int resourceLength,
      Consumer<@Nullable FailureKind> callback) {
    this.source = source;
    this.path = path;
    this.authorization = authorization;
    this.offset = offset;
    bytesOffset = offset;
    this.resourceLength = resourceLength;
    maxResourceLength = resourceLength;
    this.callback = callback;
  }

  /** Asks for exactly the download's length from {@code firstByte}. Call it before the start. */
  public void requestRange(long firstByte) {
    rangeOffset = firstByte;
  }

  /** {@code listener} runs after each chunk, and may cancel the download. */
  public void setProgressListener(Runnable listener) {
    progressListener = listener;
  }

  public int getReceivedBytes() {
    return receivedBytes;
  }

  /** Also counts an incomplete TLS record, which takes a second at 128 kbit/s. */
  public int getProgressBytes() {
    int maxPendingBytes = Numbers.clamp(getRemainingBytes() - 1L, 0, MAX_TLS_RECORD_BYTES);
    return Math.max(bufferedBytes, receivedBytes + Numbers.clamp(pendingBytes, 0, maxPendingBytes));
  }

  /** Returns an array of the resource's length that has the received bytes at their own offsets. */
  public byte[] getBytes() {
    resizeBuffer(0, resourceLength);
    return bytes;
  }

  /** Returns the first {@code length} of the received bytes. */
  public ByteBuffer getFirstBytes(int length) {
    return getBytesAt(offset, length);
  }

  /** Returns {@code length} received bytes from {@code resourceOffset}. */
  public ByteBuffer getBytesAt(int resourceOffset, int length) {
    return ByteBuffer.wrap(bytes, resourceOffset - bytesOffset, length);
  }

  /** Call after the end. Any number of attempts at one resource then together hold its length. */
  public void releaseUnusedMemory() {
    channel = null;
    if (getRemainingBytes() > 0) {
      resizeBuffer(offset, receivedBytes);
    }
  }

  public boolean isConnected() {
    return fetch != null ? fetch.isConnected() : channel != null && channel.isActive();
  }

  public int getRoundTripMs() {
    return roundTripMs;
  }

  /**
   * Returns a lower bound of the body's rate after its first chunk. The rest of that chunk's TLS
   * record had arrived with it.
   */
  public double getArrivalBytesPerMs() {
    int laterBytes = Math.max(0, receivedBytes - firstChunkBytes - MAX_TLS_RECORD_BYTES);
    return (double) laterBytes / Math.max(1, latestChunkMs - firstChunkMs);
  }

  public boolean isRetryInvited() {
    return status == PieceProtocol.BUSY_STATUS;
  }

  public boolean isPieceMissing() {
    return status == PieceProtocol.NOT_HELD_STATUS;
  }

  public void cancel() {
    if (!isEnded) {
      isEnded = true;
      if (channel != null) {
        var unused = channel.close();
      }
      if (fetch != null) {
        fetch.cancel();
      }
    }
  }

  /**
   * Lets the response give a length up to {@code maxLength}, and be in gzip. Call it before the
   * start.
   */
  void allowLength(int maxLength) {
    maxResourceLength = maxLength;
    isCompressionAllowed = true;
  }

  /** Returns whether a response body of {@code contentLength} would complete the resource. */
  boolean acceptContentLength(long contentLength) {
    if (contentLength < (isCompressed ? 1 : getRemainingBytes())
        || contentLength > maxResourceLength - offset) {
      return false;
    }
    resourceLength = offset + (int) contentLength;
    return true;
  }

  int getMaxLength() {
    return maxResourceLength;
  }

  boolean isEnded() {
    return isEnded;
  }

  int getRemainingBytes() {
    return resourceLength - offset - receivedBytes;
  }

  void countEncryptedBytes(int byteCount) {
    pendingBytes += byteCount;
  }

  void appendBytes(ByteBuf content) {
    int length = content.readableBytes();
    if (receivedBytes + length <= INITIAL_CAPACITY_BYTES && length < getRemainingBytes()) {
      resizeBuffer(offset, INITIAL_CAPACITY_BYTES);
    } else {
      resizeBuffer(0, resourceLength);
    }
    content.readBytes(bytes, offset - bytesOffset + receivedBytes, length);
    latestChunkMs = MonotonicClock.readMs();
    if (receivedBytes == 0) {
      firstChunkBytes = length;
      firstChunkMs = latestChunkMs;
    }
    receivedBytes += length;
    pendingBytes = 0;
    progressListener.run();
  }

  private void resizeBuffer(int newBytesOffset, int length) {
    if (newBytesOffset != bytesOffset || length != bytes.length) {
      byte[] resized = new byte[length];
      getFirstBytes(receivedBytes).get(resized, offset - newBytesOffset, receivedBytes);
      bytes = resized;
      bytesOffset = newBytesOffset;
    }
  }

  void end(@Nullable FailureKind failure) {
    if (!isEnded) {
      isEnded = true;
      callback.accept(failure);
    }
  }
}
