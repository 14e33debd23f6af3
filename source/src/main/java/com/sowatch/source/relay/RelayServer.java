package com.sowatch.source.relay;

import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.source.http.PieceServer;
import com.sowatch.source.http.UploadAdmission;
import com.sowatch.source.net.TcpListener;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.source.runtime.SourceInterceptor;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.Future;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A peer's service as a relay, on the TCP port of its pieces. It joins the two connections that
 * present the tickets of one lease, and never opens one itself, so it cannot be directed at any
 * address. Confined to the listener's only event loop.
 */
public final class RelayServer {
  private static final Logger LOGGER = LoggerFactory.getLogger(RelayServer.class);

  private static final int TICKET_TIMEOUT_MS = 5_000;

  /** Keeps the source close to the relay's rate, and the queues of both homes short. */
  private static final int SOCKET_BUFFER_BYTES = 128 << 10;

  private final UploadAdmission admission;
  private final PieceServer pieceServer;
  private final SourceInterceptor interceptor;
  private final Map<Long, Circuit> circuitsByLeaseId = new HashMap<>();
  private final Map<Long, LeaseAllowance> allowancesByLeaseId = new HashMap<>();

  public RelayServer(
      PieceServer pieceServer, UploadAdmission admission, SourceInterceptor interceptor) {
    this.admission = admission;
    this.pieceServer = pieceServer;
    this.interceptor = interceptor;
  }

  /** Accepts connections, and gives the piece server those that do not start with a ticket. */
  public void serveTcp(TcpListener listener, SslContext tlsContext) {
    listener.startAccepting(connection -> {
      awaitFirstByte(connection, tlsContext);
      pieceServer.addConnection(connection);
    });
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for the connection to close.
  private void awaitFirstByte(Channel connection, SslContext tlsContext) {
    Future<?> timeout =
        connection
            .eventLoop()
            .schedule(() -> connection.close(), TICKET_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    connection
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object message) {
                ByteBuf bytes = (ByteBuf) message;
                if (bytes.getByte(bytes.readerIndex()) == RelayEncoder.TICKET_FRAME) {
                  addRelayHandlers(connection, timeout);
                } else {
                  timeout.cancel(false);
                  pieceServer.serveAccepted(connection, tlsContext);
                  context.fireChannelActive();
                }
                context.fireChannelRead(message);
                context.pipeline().remove(this);
              }

              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                var unused = context.close();
              }
            });
  }

  private void addRelayHandlers(Channel connection, Future<?> timeout) {
    connection.config().setOption(ChannelOption.SO_SNDBUF, SOCKET_BUFFER_BYTES);
    connection.config().setOption(ChannelOption.SO_RCVBUF, SOCKET_BUFFER_BYTES);
    int maxFrameBytes = RelayEncoder.HEADER_BYTES + RelayEncoder.MAX_PAYLOAD_BYTES;
    connection
        .pipeline()
        .addLast(
            new LengthFieldBasedFrameDecoder(maxFrameBytes, 1, Short.BYTES),
            new EndHandler(timeout));
  }

  /** One end's connection. */
  private final class EndHandler extends SimpleChannelInboundHandler<ByteBuf> {
    private final Future<?> timeout;
    private @Nullable Ticket firstTicket;
    private @Nullable Circuit circuit;

    EndHandler(Future<?> timeout) {
      this.timeout = timeout;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame)
        throws RejectedException {
      byte type = frame.readByte();
      frame.skipBytes(Short.BYTES);
      if (!context.channel().isActive()) {
        return;
      }
      if (type == RelayEncoder.TICKET_FRAME) {
        acceptTicket(
            context.channel(),
            admission.verifyRelayTicket(frame.toString(StandardCharsets.US_ASCII)));
      } else if (type != RelayEncoder.DATA_FRAME || circuit == null) {
        throw new DecoderException(
            "frame type is " + type + "; expected a ticket, or data after one");
      } else if (frame.isReadable()) {
        circuit.acceptData(context.channel(), frame.retain());
      }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      if (circuit != null && context.channel().isWritable()) {
        // The event can come from within the circuit's own flush.
        context.executor().execute(circuit::forwardQueues);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      timeout.cancel(false);
      if (circuit != null) {
        circuit.close();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      LOGGER.debug(
          "Closing the relayed connection from {}", context.channel().remoteAddress(), cause);
      var unused = context.close();
    }

    private void acceptTicket(Channel connection, Ticket ticket) {
      if (circuit == null || firstTicket == null) {
        timeout.cancel(false);
        pieceServer.markBusy(connection);
        firstTicket = ticket;
        circuit = findCircuit(ticket, connection.eventLoop());
      } else if (ticket.leaseId() != firstTicket.leaseId()
          || ticket.titleId() != firstTicket.titleId()) {
        throw new DecoderException(
            "the ticket is for end %d of lease %d; expected end %d of lease %d"
                .formatted(
                    ticket.titleId(),
                    ticket.leaseId(),
                    firstTicket.titleId(),
                    firstTicket.leaseId()));
      }
      circuit.acceptTicket(connection, ticket);
    }
  }

  /** An end that connects again starts a new circuit, since its TLS session is gone. */
  private Circuit findCircuit(Ticket ticket, EventLoop eventLoop) {
    long leaseId = ticket.leaseId();
    Circuit existing = circuitsByLeaseId.get(leaseId);
    if (existing != null && existing.hasEnd(ticket)) {
      existing.close();
    }
    long nowMs = MonotonicClock.readMs();
    allowancesByLeaseId
        .entrySet()
        .removeIf(entry ->
            !circuitsByLeaseId.containsKey(entry.getKey()) && entry.getValue().hasLapsed(nowMs));
    LeaseAllowance allowance =
        allowancesByLeaseId.computeIfAbsent(leaseId, ignored -> new LeaseAllowance());
    return circuitsByLeaseId.computeIfAbsent(
        leaseId,
        ignored ->
            new Circuit(
                admission,
                interceptor,
                allowance,
                eventLoop,
                () -> circuitsByLeaseId.remove(leaseId)));
  }
}
