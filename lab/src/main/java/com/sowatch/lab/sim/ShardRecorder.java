package com.sowatch.lab.sim;

import com.sowatch.core.Sender;
import com.sowatch.core.ShardObserver;
import com.sowatch.core.retention.WakeRequest;
import com.sowatch.lab.network.HostIdentity;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.wire.PlaintextCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;

/** Writes the calls to one simulated leader, which {@link ShardReplay} repeats. */
@SuppressWarnings("EnumOrdinal") // A trace is replayed by the build that wrote it.
final class ShardRecorder implements ShardObserver {
  /** A trace is a sequence of calls: the ordinal, the shard's time, and the arguments. */
  enum Call {
    START,
    EXCHANGE,
    TICK,
    TAKE_LOAD,
    WAKE
  }

  private static final int MAX_CALL_BYTES = 8_192;

  private final WritableByteChannel output;
  private final ByteBuffer buffer = ByteBuffer.allocate(1 << 20);
  private final PlaintextCodec codec = new PlaintextCodec();

  ShardRecorder(WritableByteChannel output) {
    this.output = output;
  }

  void onStart(long seed, long nowMs) {
    startCall(Call.START, nowMs).putLong(seed);
  }

  @Override
  public void onExchange(Sender sender, Exchange exchange, int paceMs, long nowMs) {
    var host = (HostIdentity) sender;
    ByteBuffer encoded = codec.encodeExchange(exchange);
    startCall(Call.EXCHANGE, nowMs)
        .putLong(host.peerId())
        .putLong(host.address().addressHigh())
        .putLong(host.address().addressLow())
        .putChar((char) host.address().port())
        .putChar((char) host.originPort())
        .putChar((char) paceMs)
        .putChar((char) encoded.remaining())
        .put(encoded);
  }

  @Override
  public void onTick(long nowMs) {
    startCall(Call.TICK, nowMs);
  }

  void onTakeLoad(long nowMs) {
    startCall(Call.TAKE_LOAD, nowMs);
  }

  void onWake(WakeRequest request, long nowMs) {
    startCall(Call.WAKE, nowMs).putLong(request.peerId()).putInt(request.wakingShardId());
  }

  void flush() {
    try {
      for (buffer.flip(); buffer.hasRemaining(); ) {
        output.write(buffer);
      }
      buffer.clear();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the shard's trace", e);
    }
  }

  private ByteBuffer startCall(Call call, long nowMs) {
    if (buffer.remaining() < MAX_CALL_BYTES) {
      flush();
    }
    return buffer.put((byte) call.ordinal()).putLong(nowMs);
  }
}
