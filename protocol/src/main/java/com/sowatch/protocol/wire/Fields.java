package com.sowatch.protocol.wire;

import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.LeaseWindow;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.sbe.BooleanCode;
import com.sowatch.protocol.sbe.EndpointDecoder;
import com.sowatch.protocol.sbe.EndpointEncoder;
import com.sowatch.protocol.sbe.FingerprintDecoder;
import com.sowatch.protocol.sbe.FingerprintEncoder;
import com.sowatch.protocol.sbe.LocalEndpointDecoder;
import com.sowatch.protocol.sbe.LocalEndpointEncoder;
import com.sowatch.protocol.sbe.MessageHeaderDecoder;
import com.sowatch.protocol.sbe.StampDecoder;
import com.sowatch.protocol.sbe.StampEncoder;
import com.sowatch.protocol.sbe.TicketDecoder;
import com.sowatch.protocol.sbe.TicketEncoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Converts the field types that exchanges and replies share. */
final class Fields {
  private static final int NO_SHARD_ID = 65_535;

  private static final KeyFingerprint NO_FINGERPRINT = new KeyFingerprint(0, 0, 0, 0);

  private Fields() {}

  static int encodeShardId(@Nullable Integer shardId) {
    return shardId == null ? NO_SHARD_ID : shardId;
  }

  static @Nullable Integer decodeShardId(int code) {
    return code == NO_SHARD_ID ? null : code;
  }

  static BooleanCode encodeBoolean(boolean value) {
    return value ? BooleanCode.TRUE : BooleanCode.FALSE;
  }

  static boolean decodeBoolean(BooleanCode code) {
    Arguments.checkRange("boolean", code.value(), 0, 1);
    return code == BooleanCode.TRUE;
  }

  static void encodeStamp(StampEncoder encoder, Stamp stamp) {
    encoder.term(stamp.term()).timeMs(stamp.timeMs()).cookie(stamp.cookie());
  }

  static Stamp decodeStamp(StampDecoder decoder) {
    return new Stamp(decoder.term(), decoder.timeMs(), decoder.cookie());
  }

  static void encodeEndpoint(EndpointEncoder encoder, Endpoint endpoint) {
    encoder.addressHigh(endpoint.addressHigh()).addressLow(endpoint.addressLow());
    encoder.port(endpoint.port());
  }

  static Endpoint decodeEndpoint(EndpointDecoder decoder) {
    return new Endpoint(decoder.addressHigh(), decoder.addressLow(), decoder.port());
  }

  static void encodeLocalEndpoint(LocalEndpointEncoder encoder, @Nullable Endpoint endpoint) {
    encoder.address(endpoint == null ? 0 : (int) endpoint.addressLow());
    encoder.port(endpoint == null ? 0 : endpoint.port());
  }

  static @Nullable Endpoint decodeLocalEndpoint(LocalEndpointDecoder decoder) {
    return decoder.port() == 0 ? null : Endpoint.fromIpv4(decoder.address(), decoder.port());
  }

  static void encodeFingerprint(FingerprintEncoder encoder, @Nullable KeyFingerprint fingerprint) {
    KeyFingerprint value = fingerprint == null ? NO_FINGERPRINT : fingerprint;
    encoder.word0(value.word0()).word1(value.word1()).word2(value.word2()).word3(value.word3());
  }

  static @Nullable KeyFingerprint decodeFingerprint(FingerprintDecoder decoder) {
    var value =
        new KeyFingerprint(decoder.word0(), decoder.word1(), decoder.word2(), decoder.word3());
    return value.equals(NO_FINGERPRINT) ? null : value;
  }

  /** The window has fields of its own. */
  static void encodeTicket(TicketEncoder encoder, Ticket ticket) {
    encoder
        .leaseId(ticket.leaseId())
        .subject(ticket.subject())
        .titleId(ticket.titleId())
        .sourceIncarnation(ticket.sourceIncarnation())
        .expiryMs(ticket.expiryMs())
        .macHigh(ticket.macHigh())
        .macLow(ticket.macLow());
  }

  static Ticket decodeTicket(TicketDecoder decoder, int firstCell, int cellCount) {
    return new Ticket(
        decoder.leaseId(),
        decoder.subject(),
        decoder.titleId(),
        decoder.sourceIncarnation(),
        decoder.expiryMs(),
        new LeaseWindow(firstCell, cellCount),
        decoder.macHigh(),
        decoder.macLow());
  }

  /** Returns whether the group of an optional part has its entry. */
  static boolean isPresent(String name, int entryCount) {
    Arguments.checkRange(name, entryCount, 0, 1);
    return entryCount == 1;
  }

  /** Writes {@code holdings} to the start of {@code scratch}, and returns their length. */
  static int encodeHoldings(List<Holding> holdings, ByteBuffer scratch) {
    scratch.clear();
    for (Holding holding : holdings) {
      checkHoldingsLength(scratch.position() + holding.getEncodedLength());
      holding.encode(scratch);
    }
    return scratch.position();
  }

  /** Reads the holdings from the first {@code length} bytes of {@code scratch}. */
  static List<Holding> decodeHoldings(ByteBuffer scratch, int length) {
    if (length == 0) {
      return List.of();
    }
    scratch.limit(length).position(0);
    List<Holding> holdings = new ArrayList<>(1);
    while (scratch.hasRemaining()) {
      holdings.add(Holding.decode(scratch));
    }
    return holdings;
  }

  static int checkHoldingsLength(int length) {
    Arguments.checkRange("holdings length", length, 0, Limits.MAX_HOLDINGS_BYTES);
    return length;
  }

  /** Returns the template id of a message of this schema. */
  static int readTemplateId(MessageHeaderDecoder header, DirectBuffer buffer) {
    int schemaId = header.wrap(buffer, 0).schemaId();
    Arguments.checkRange(
        "schemaId", schemaId, MessageHeaderDecoder.SCHEMA_ID, MessageHeaderDecoder.SCHEMA_ID);
    return header.templateId();
  }
}
