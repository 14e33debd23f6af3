package com.sowatch.replication.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ChunkedWriterTest {
  @Test
  void framesKeepTheirOrderAndNoWriteExceedsAChunk() {
    var channel = new EmbeddedChannel();
    channel.pipeline().addLast(new ChunkedWriter(channel));
    var random = new Random(1);
    var expected = new ByteArrayOutputStream();
    List<ChannelFuture> writes = new ArrayList<>();
    for (int length : List.of(10, 1 << 20, 20, ChunkedWriter.CHUNK_BYTES + 1, 30)) {
      byte[] frame = new byte[length];
      random.nextBytes(frame);
      expected.writeBytes(frame);
      writes.add(channel.writeAndFlush(Unpooled.wrappedBuffer(frame)));
    }
    for (int count = 0; count < 10; count++) {
      channel.runPendingTasks();
    }

    var actual = new ByteArrayOutputStream();
    for (ByteBuf chunk = channel.readOutbound(); chunk != null; chunk = channel.readOutbound()) {
      assertThat(chunk.readableBytes()).isLessThanOrEqualTo(ChunkedWriter.CHUNK_BYTES);
      actual.writeBytes(ByteBufUtil.getBytes(chunk));
      chunk.release();
    }
    assertThat(actual.toByteArray()).isEqualTo(expected.toByteArray());
    assertThat(writes).allMatch(ChannelFuture::isSuccess);
  }
}
