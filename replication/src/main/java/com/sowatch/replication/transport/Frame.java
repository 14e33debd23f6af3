package com.sowatch.replication.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sowatch.replication.Messenger;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;

/**
 * The unit on a connection: length (4 bytes), kind (1), id (8), text length (2), text, payload.
 *
 * @param id the request id, or the sender's node id in a hello
 * @param text the handler name of a request, the message of a failure, the greeting of a hello, or
 *     in a keepalive the sender's new founding id
 */
@SuppressWarnings("ArrayRecordComponent") // Payloads are passed on, never compared or copied.
record Frame(Kind kind, long id, String text, byte[] payload) {
  static final int MAX_TEXT_CHARS = 1024;

  private static final int FIXED_BYTES = 1 + 8 + 2;
  private static final int MAX_FRAME_BYTES = Messenger.MAX_MESSAGE_BYTES + 4 * MAX_TEXT_CHARS;
  private static final Kind[] KINDS = Kind.values();

  /** The order is part of the protocol. */
  enum Kind {
    HELLO,
    KEEPALIVE,
    REQUEST,
    RESPONSE,
    FAILURE
  }

  Frame(Kind kind, long id, String text) {
    this(kind, id, text.substring(0, Math.min(text.length(), MAX_TEXT_CHARS)), new byte[0]);
  }

  /** A hello to a removed node has a payload of one byte, which release 0.4.0 ignores. */
  static Frame createHello(int senderId, String greeting, boolean isToRemovedNode) {
    return isToRemovedNode
        ? new Frame(Kind.HELLO, senderId, greeting, new byte[1])
        : new Frame(Kind.HELLO, senderId, greeting);
  }

  /** Names the protocol version and the node that a client expects at an address. */
  static String formatGreeting(String clusterId, int nodeId) {
    return "protocol 1, cluster " + clusterId + ", node " + nodeId;
  }

  /** Returns whether this is a hello that differs from {@code greeting} before the node id. */
  boolean greetsOtherCluster(String greeting) {
    return kind == Kind.HELLO
        && !text.startsWith(greeting.substring(0, greeting.lastIndexOf(' ') + 1));
  }

  boolean greetsRemovedNode() {
    return kind == Kind.HELLO && payload.length > 0;
  }

  static LengthFieldBasedFrameDecoder createSplitter() {
    return new LengthFieldBasedFrameDecoder(MAX_FRAME_BYTES, 0, 4, 0, 4);
  }

  /** Reads a frame whose length field the splitter has removed. */
  static Frame decode(ByteBuf buffer) {
    Kind kind = KINDS[buffer.readUnsignedByte()];
    long id = buffer.readLong();
    String text = buffer.readString(buffer.readUnsignedShort(), UTF_8);
    return new Frame(kind, id, text, ByteBufUtil.getBytes(buffer));
  }

  @SuppressWarnings("EnumOrdinal")
  ByteBuf encode() {
    byte[] textBytes = text.getBytes(UTF_8);
    ByteBuf header =
        Unpooled.wrappedBuffer(new byte[4 + FIXED_BYTES + textBytes.length])
            .clear()
            .writeInt(FIXED_BYTES + textBytes.length + payload.length)
            .writeByte(kind.ordinal())
            .writeLong(id)
            .writeShort(textBytes.length)
            .writeBytes(textBytes);
    return Unpooled.wrappedBuffer(header, Unpooled.wrappedBuffer(payload));
  }
}
