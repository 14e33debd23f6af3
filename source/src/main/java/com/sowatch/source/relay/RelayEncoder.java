package com.sowatch.source.relay;

import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.auth.TicketText;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;

/**
 * An end's framing of what it sends to a relay: a type (1 byte), a length (2), and a ticket's text
 * or data to forward. What a relay sends has no framing. Add it before the TLS handler.
 */
public final class RelayEncoder extends ChannelOutboundHandlerAdapter {
  /** A connection's first byte, which no TLS record starts with. */
  static final byte TICKET_FRAME = 1;

  static final byte DATA_FRAME = 2;
  static final int HEADER_BYTES = 3;
  static final int MAX_PAYLOAD_BYTES = 65_535;

  private Ticket ticket;
  private boolean isTicketSent;

  public RelayEncoder(Ticket ticket) {
    this.ticket = ticket;
  }

  /** Presents {@code newTicket} on {@code channel}: now, or first once it has connected. */
  public static void sendTicket(Channel channel, Ticket newTicket) {
    ChannelHandlerContext context = channel.pipeline().context(RelayEncoder.class);
    if (context != null) {
      var encoder = (RelayEncoder) context.handler();
      encoder.ticket = newTicket;
      encoder.isTicketSent = false;
      if (channel.isActive()) {
        encoder.writeTicket(context);
        context.flush();
      }
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    writeTicket(context);
    ByteBuf data = (ByteBuf) message;
    while (data.readableBytes() > MAX_PAYLOAD_BYTES) {
      writeFrame(
          context, DATA_FRAME, data.readRetainedSlice(MAX_PAYLOAD_BYTES), context.voidPromise());
    }
    writeFrame(context, DATA_FRAME, data, promise);
  }

  private void writeTicket(ChannelHandlerContext context) {
    if (!isTicketSent) {
      isTicketSent = true;
      ByteBuf text = ByteBufUtil.writeAscii(context.alloc(), TicketText.formatTicket(ticket));
      writeFrame(context, TICKET_FRAME, text, context.voidPromise());
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failure reaches exceptionCaught.
  private static void writeFrame(
      ChannelHandlerContext context, byte type, ByteBuf payload, ChannelPromise promise) {
    ByteBuf header =
        context.alloc().buffer(HEADER_BYTES).writeByte(type).writeShort(payload.readableBytes());
    context.write(header, context.voidPromise());
    context.write(payload, promise);
  }
}
