package com.sowatch.lab.cluster;

import com.sowatch.lab.diagnostics.Outcome;
import com.sowatch.lab.network.TransferMessage;
import com.sowatch.lab.network.TransferMessage.Limit;
import com.sowatch.lab.network.TransferMessage.Packet;
import com.sowatch.lab.network.TransferMessage.Progress;
import com.sowatch.lab.network.TransferMessage.RelayRequest;
import com.sowatch.lab.network.TransferMessage.Request;
import com.sowatch.lab.network.TransferMessage.SourceCondition;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.LeaseWindow;
import com.sowatch.protocol.Ticket;
import io.netty.buffer.ByteBuf;
import java.util.List;

/** The form of transfer messages between hosts, all of which run the same build. */
final class TransferCodec {
  private static final int REQUEST = 0;
  private static final int LIMIT = 1;
  private static final int PROGRESS = 2;
  private static final int PACKET = 3;
  private static final int SOURCE_CONDITION = 4;
  private static final int RELAY_REQUEST = 5;
  private static final List<Packet.Kind> PACKET_KINDS = List.of(Packet.Kind.values());
  private static final List<Outcome> OUTCOMES = List.of(Outcome.values());

  private TransferCodec() {}

  /** Appends one byte of length, then the message. */
  static void writeFrame(TransferMessage message, ByteBuf output) {
    int lengthIndex = output.writerIndex();
    output.writeByte(0).writeLong(message.recipientId()).writeLong(message.arrivalMs());
    output.writeInt(message.transferId());
    switch (message) {
      case Request request -> writeRequest(request, output.writeByte(REQUEST));
      case RelayRequest relayed -> {
        writeTicket(
            relayed.ticket(), output.writeByte(RELAY_REQUEST).writeInt(relayed.endpointHash()));
        writeRequest(relayed.request(), output.writeLong(relayed.request().recipientId()));
      }
      case Limit limit ->
          output.writeByte(LIMIT).writeLong(limit.viewerId()).writeDouble(limit.maxBytesPerMs());
      case Progress progress -> {
        output.writeByte(PROGRESS).writeByte(OUTCOMES.indexOf(progress.outcome()));
        output.writeDouble(progress.byteCount()).writeDouble(progress.bytesPerMs());
      }
      case SourceCondition condition ->
          output
              .writeByte(SOURCE_CONDITION)
              .writeLong(condition.sourceId())
              .writeLong(condition.bits());
      case Packet packet -> {
        output.writeByte(PACKET).writeByte(PACKET_KINDS.indexOf(packet.kind()));
        writeEndpoint(packet.origin(), output);
        writeEndpoint(packet.target(), output);
        output.writeLong(packet.value());
      }
    }
    output.setByte(lengthIndex, output.writerIndex() - lengthIndex - 1);
  }

  /** Reads a frame whose length has been removed. */
  static TransferMessage readMessage(ByteBuf input) {
    long recipientId = input.readLong();
    long arrivalMs = input.readLong();
    int transferId = input.readInt();
    int kind = input.readByte();
    return switch (kind) {
      case REQUEST -> readRequest(recipientId, arrivalMs, transferId, input);
      case RELAY_REQUEST ->
          new RelayRequest(
              recipientId,
              arrivalMs,
              input.readInt(),
              readTicket(input),
              readRequest(input.readLong(), arrivalMs, transferId, input));
      case LIMIT ->
          new Limit(recipientId, arrivalMs, transferId, input.readLong(), input.readDouble());
      case PROGRESS ->
          new Progress(
              recipientId,
              arrivalMs,
              transferId,
              OUTCOMES.get(input.readByte()),
              input.readDouble(),
              input.readDouble());
      case PACKET ->
          new Packet(
              recipientId,
              arrivalMs,
              transferId,
              PACKET_KINDS.get(input.readByte()),
              readEndpoint(input),
              readEndpoint(input),
              input.readLong());
      case SOURCE_CONDITION ->
          new SourceCondition(recipientId, arrivalMs, input.readLong(), input.readLong());
      default -> throw new IllegalArgumentException("transfer message kind is " + kind);
    };
  }

  private static void writeRequest(Request request, ByteBuf output) {
    output.writeLong(request.viewerId()).writeInt(request.endpointHash());
    output.writeInt(request.titleId()).writeInt(request.piece()).writeInt(request.byteCount());
    output.writeDouble(request.maxBytesPerMs());
    if (request.ticket() != null) {
      writeTicket(request.ticket(), output);
    }
  }

  private static Request readRequest(
      long recipientId, long arrivalMs, int transferId, ByteBuf input) {
    return new Request(
        recipientId,
        arrivalMs,
        transferId,
        input.readLong(),
        input.readInt(),
        input.readInt(),
        input.readInt(),
        input.readInt(),
        input.readDouble(),
        input.isReadable() ? readTicket(input) : null);
  }

  private static void writeTicket(Ticket ticket, ByteBuf output) {
    output.writeLong(ticket.leaseId()).writeLong(ticket.subject()).writeInt(ticket.titleId());
    output.writeLong(ticket.sourceIncarnation()).writeLong(ticket.expiryMs());
    output.writeByte(ticket.window().firstCell()).writeByte(ticket.window().cellCount());
    output.writeLong(ticket.macHigh()).writeLong(ticket.macLow());
  }

  private static void writeEndpoint(Endpoint endpoint, ByteBuf output) {
    output.writeLong(endpoint.addressHigh()).writeLong(endpoint.addressLow());
    output.writeShort(endpoint.port());
  }

  private static Endpoint readEndpoint(ByteBuf input) {
    return new Endpoint(input.readLong(), input.readLong(), input.readUnsignedShort());
  }

  private static Ticket readTicket(ByteBuf input) {
    return new Ticket(
        input.readLong(),
        input.readLong(),
        input.readInt(),
        input.readLong(),
        input.readLong(),
        new LeaseWindow(input.readByte(), input.readByte()),
        input.readLong(),
        input.readLong());
  }
}
