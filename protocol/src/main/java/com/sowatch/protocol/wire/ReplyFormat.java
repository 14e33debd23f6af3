package com.sowatch.protocol.wire;

import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.CacheAdvice;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.LeaseWindow;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Mapping;
import com.sowatch.protocol.PathKind;
import com.sowatch.protocol.RangeExtension;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Relay;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.RetentionValue;
import com.sowatch.protocol.Route;
import com.sowatch.protocol.SourceList;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.TitleMove;
import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.protocol.auth.RejectionCause;
import com.sowatch.protocol.sbe.ExpiryNoticeEncoder;
import com.sowatch.protocol.sbe.MessageHeaderDecoder;
import com.sowatch.protocol.sbe.MessageHeaderEncoder;
import com.sowatch.protocol.sbe.PathCode;
import com.sowatch.protocol.sbe.RefusalCode;
import com.sowatch.protocol.sbe.ReplyDecoder;
import com.sowatch.protocol.sbe.ReplyEncoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** Converts between a tracker's messages and their SBE form. Not thread-safe. */
final class ReplyFormat {
  private static final EnumMapping<RefusalReason, RefusalCode> REASONS =
      new EnumMapping<>(RefusalReason.class, RefusalCode.class);
  private static final EnumMapping<PathKind, PathCode> PATH_KINDS =
      new EnumMapping<>(PathKind.class, PathCode.class);

  /** The fixed fields of a reply without {@code isCatalogueStale}. */
  private static final int SHORT_BLOCK_LENGTH = ReplyEncoder.isCatalogueStaleEncodingOffset();

  private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
  private final MessageHeaderDecoder headerDecoder = new MessageHeaderDecoder();
  private final ReplyEncoder encoder = new ReplyEncoder();
  private final ReplyDecoder decoder = new ReplyDecoder();
  private final ByteBuffer scratch = ByteBuffer.allocate(Limits.MAX_HOLDINGS_BYTES);

  /** Returns the number of bytes written. */
  int encodeReply(Reply reply, MutableDirectBuffer buffer) {
    encoder
        .wrapAndApplyHeader(buffer, 0, headerEncoder)
        .shardId(reply.shardId())
        .incarnation(reply.incarnation())
        .sequence(reply.sequence())
        .paceMs(reply.paceMs());
    if (reply.isCatalogueStale()) {
      encoder.isCatalogueStale(Fields.encodeBoolean(true));
    } else {
      headerEncoder.blockLength(SHORT_BLOCK_LENGTH);
      encoder.limit(encoder.offset() + SHORT_BLOCK_LENGTH);
    }
    encodeAcknowledgement(reply.acknowledgement());
    encodeList(reply.list());
    encodeRefusal(reply.refusal());
    encodeRoute(reply.route());
    if (reply.cacheAdvice() != null) {
      encodeCacheAdvice(reply.cacheAdvice());
    }
    if (reply.list() != null) {
      encodeRelays(reply.list().assignments(), reply.cacheAdvice() != null);
    }
    return encoder.limit();
  }

  /** Returns the number of bytes written. */
  int encodeExpiryNotice(MutableDirectBuffer buffer) {
    return new ExpiryNoticeEncoder().wrapAndApplyHeader(buffer, 0, headerEncoder).limit();
  }

  /** Throws {@link RejectionCause#EXPIRED} for an expiry notice. */
  Reply decodeReply(DirectBuffer buffer) throws RejectedException {
    int templateId = Fields.readTemplateId(headerDecoder, buffer);
    if (templateId == ExpiryNoticeEncoder.TEMPLATE_ID) {
      throw new RejectedException(RejectionCause.EXPIRED, "the tracker reports an expired token");
    }
    Arguments.checkRange(
        "templateId", templateId, ReplyDecoder.TEMPLATE_ID, ReplyDecoder.TEMPLATE_ID);
    decoder.wrapAndApplyHeader(buffer, 0, headerDecoder);
    Acknowledgement acknowledgement = decodeAcknowledgement();
    SourceList list = decodeList();
    Refusal refusal = decodeRefusal();
    Route route = decodeRoute();
    CacheAdvice advice = decodeCacheAdvice();
    return new Reply(
        decoder.shardId(),
        decoder.incarnation(),
        decoder.sequence(),
        acknowledgement,
        list == null ? null : decodeRelays(list),
        refusal,
        route,
        decoder.paceMs(),
        advice,
        headerDecoder.blockLength() > SHORT_BLOCK_LENGTH
            && Fields.decodeBoolean(decoder.isCatalogueStale()));
  }

  private void encodeAcknowledgement(@Nullable Acknowledgement acknowledgement) {
    var group = encoder.acknowledgementCount(acknowledgement == null ? 0 : 1);
    if (acknowledgement == null) {
      return;
    }
    group
        .next()
        .isEchoFresh(Fields.encodeBoolean(acknowledgement.isEchoFresh()))
        .intervalMs(acknowledgement.intervalMs())
        .holdingsSequence(acknowledgement.holdingsSequence())
        .leaseCount(acknowledgement.leaseCount())
        .demandWeight(acknowledgement.demandWeight())
        .idleCells(acknowledgement.idleCells())
        .returnDelayMs(acknowledgement.returnDelayMs());
    Fields.encodeStamp(group.stamp(), acknowledgement.stamp());
    var extensions = group.extensionsCount(acknowledgement.extensions().size());
    for (RangeExtension extension : acknowledgement.extensions()) {
      extensions.next().leaseId(extension.leaseId()).endPiece(extension.endPiece());
    }
    Mapping mapping = acknowledgement.mapping();
    var mappingGroup = group.mappingCount(mapping == null ? 0 : 1);
    if (mapping != null) {
      Fields.encodeEndpoint(
          mappingGroup.next().cookie(mapping.cookie()).endpoint(), mapping.endpoint());
    }
    int length = Fields.encodeHoldings(acknowledgement.storedHoldings(), scratch);
    group.putStoredHoldings(scratch.array(), 0, length);
  }

  private @Nullable Acknowledgement decodeAcknowledgement() {
    var group = decoder.acknowledgement();
    if (!Fields.isPresent("acknowledgement count", group.count())) {
      return null;
    }
    var extensionGroup = group.next().extensions();
    List<RangeExtension> extensions = new ArrayList<>(extensionGroup.count());
    for (var extension : extensionGroup) {
      extensions.add(new RangeExtension(extension.leaseId(), extension.endPiece()));
    }
    var mappingGroup = group.mapping();
    Mapping mapping =
        Fields.isPresent("mapping count", mappingGroup.count())
            ? new Mapping(
                Fields.decodeEndpoint(mappingGroup.next().endpoint()), mappingGroup.cookie())
            : null;
    int length = Fields.checkHoldingsLength(group.storedHoldingsLength());
    group.getStoredHoldings(scratch.array(), 0, length);
    return new Acknowledgement(
        Fields.decodeStamp(group.stamp()),
        Fields.decodeBoolean(group.isEchoFresh()),
        group.intervalMs(),
        group.holdingsSequence(),
        group.leaseCount(),
        group.demandWeight(),
        extensions,
        Fields.decodeHoldings(scratch, length),
        group.idleCells(),
        mapping,
        group.returnDelayMs());
  }

  private void encodeList(@Nullable SourceList list) {
    var group = encoder.sourceListCount(list == null ? 0 : 1);
    if (list == null) {
      return;
    }
    group
        .next()
        .mapVersion(list.mapVersion())
        .titleId(list.titleId())
        .firstPiece(list.firstPiece());
    var assignments = group.assignmentsCount(list.assignments().size());
    for (Assignment assignment : list.assignments()) {
      assignments
          .next()
          .sourceId(assignment.sourceId())
          .isServer(Fields.encodeBoolean(assignment.isServer()))
          .endPiece(assignment.endPiece())
          .transferMs(assignment.transferMs())
          .leadSeconds(assignment.leadSeconds())
          .skippedPieceCount(assignment.skippedPieceCount())
          .pathKind(PATH_KINDS.encodeValue(assignment.pathKind()));
      Fields.encodeLocalEndpoint(assignments.localEndpoint(), assignment.localEndpoint());
      Fields.encodeFingerprint(assignments.keyFingerprint(), assignment.keyFingerprint());
      Fields.encodeEndpoint(assignments.endpoint(), assignment.endpoint());
      Ticket ticket = assignment.ticket();
      assignments
          .firstCell((short) ticket.window().firstCell())
          .cellCount((short) ticket.window().cellCount());
      Fields.encodeTicket(assignments.ticket(), ticket);
    }
  }

  private @Nullable SourceList decodeList() {
    var group = decoder.sourceList();
    if (!Fields.isPresent("list count", group.count())) {
      return null;
    }
    var assignmentGroup = group.next().assignments();
    List<Assignment> assignments = new ArrayList<>(assignmentGroup.count());
    for (var assignment : assignmentGroup) {
      assignments.add(
          new Assignment(
              assignment.sourceId(),
              Fields.decodeBoolean(assignment.isServer()),
              Fields.decodeEndpoint(assignment.endpoint()),
              assignment.endPiece(),
              Fields.decodeTicket(
                  assignment.ticket(), assignment.firstCell(), assignment.cellCount()),
              PATH_KINDS.decodeValue(assignment.pathKind()),
              Fields.decodeLocalEndpoint(assignment.localEndpoint()),
              Fields.decodeFingerprint(assignment.keyFingerprint()),
              assignment.transferMs(),
              assignment.leadSeconds(),
              assignment.skippedPieceCount(),
              null));
    }
    return new SourceList(group.mapVersion(), group.titleId(), group.firstPiece(), assignments);
  }

  private void encodeRelays(List<Assignment> assignments, boolean hasCacheAdvice) {
    int relayCount = 0;
    for (int i = 0; i < assignments.size(); i++) {
      relayCount += assignments.get(i).relay() == null ? 0 : 1;
    }
    if (relayCount == 0) {
      return;
    }
    if (!hasCacheAdvice) {
      encoder.cacheAdviceCount(0);
    }
    var group = encoder.relaysCount(relayCount);
    for (int i = 0; i < assignments.size(); i++) {
      Relay relay = assignments.get(i).relay();
      if (relay != null) {
        LeaseWindow window = relay.ticket().window();
        group.next().assignmentIndex((short) i).relayId(relay.relayId());
        group.firstCell((short) window.firstCell()).cellCount((short) window.cellCount());
        Fields.encodeTicket(group.ticket(), relay.ticket());
      }
    }
  }

  /** Returns {@code list} with the relays of the reply's last group. */
  private SourceList decodeRelays(SourceList list) {
    if (decoder.limit() == decoder.buffer().capacity()) {
      return list;
    }
    List<Assignment> assignments = new ArrayList<>(list.assignments());
    for (var entry : decoder.relays()) {
      int index = entry.assignmentIndex();
      Arguments.checkRange("assignmentIndex", index, 0, assignments.size() - 1);
      Ticket ticket = Fields.decodeTicket(entry.ticket(), entry.firstCell(), entry.cellCount());
      assignments.set(index, assignments.get(index).withRelay(new Relay(entry.relayId(), ticket)));
    }
    return new SourceList(list.mapVersion(), list.titleId(), list.firstPiece(), assignments);
  }

  private void encodeRefusal(@Nullable Refusal refusal) {
    var group = encoder.refusalCount(refusal == null ? 0 : 1);
    if (refusal != null) {
      group
          .next()
          .reason(REASONS.encodeValue(refusal.reason()))
          .retryAfterMs(refusal.retryAfterMs());
      Fields.encodeStamp(group.stamp(), refusal.stamp());
    }
  }

  private @Nullable Refusal decodeRefusal() {
    var group = decoder.refusal();
    if (!Fields.isPresent("refusal count", group.count())) {
      return null;
    }
    group.next();
    return new Refusal(
        REASONS.decodeValue(group.reason()),
        group.retryAfterMs(),
        Fields.decodeStamp(group.stamp()));
  }

  private void encodeCacheAdvice(CacheAdvice advice) {
    var group = encoder.cacheAdviceCount(1).next();
    group
        .wakeShardId(Fields.encodeShardId(advice.wakeShardId()))
        .isCopyOrder(Fields.encodeBoolean(advice.copyOrder() != null));
    TitleMove move = advice.titleMove();
    group
        .newShardId(Fields.encodeShardId(move == null ? null : move.shardId()))
        .movedTitleId(move == null ? 0 : move.titleId());
    List<RetentionValue> ranges =
        advice.copyOrder() == null ? advice.retentionValues() : List.of(advice.copyOrder());
    var values = group.retentionValuesCount(ranges.size());
    for (RetentionValue value : ranges) {
      values
          .next()
          .titleId(value.titleId())
          .startPiece(value.startPiece())
          .endPiece(value.endPiece())
          .value((short) value.value());
    }
  }

  private @Nullable CacheAdvice decodeCacheAdvice() {
    if (decoder.limit() == decoder.buffer().capacity()) {
      return null;
    }
    var group = decoder.cacheAdvice();
    if (!Fields.isPresent("cache advice count", group.count())) {
      return null;
    }
    Integer wakeShardId = Fields.decodeShardId(group.next().wakeShardId());
    boolean isCopyOrder = Fields.decodeBoolean(group.isCopyOrder());
    Integer newShardId =
        group.actingBlockLength() >= ReplyDecoder.CacheAdviceDecoder.sbeBlockLength()
            ? Fields.decodeShardId(group.newShardId())
            : null;
    TitleMove move = newShardId == null ? null : new TitleMove(group.movedTitleId(), newShardId);
    List<RetentionValue> values = new ArrayList<>();
    for (var value : group.retentionValues()) {
      values.add(
          new RetentionValue(value.titleId(), value.startPiece(), value.endPiece(), value.value()));
    }
    if (!isCopyOrder) {
      return new CacheAdvice(wakeShardId, values, null, move);
    }
    Arguments.checkRange("copy order count", values.size(), 1, 1);
    return new CacheAdvice(wakeShardId, List.of(), values.get(0), move);
  }

  private void encodeRoute(@Nullable Route route) {
    var group = encoder.routeCount(route == null ? 0 : 1);
    if (route == null) {
      return;
    }
    group
        .next()
        .shardId(route.shardId())
        .routingVersion(route.routingVersion())
        .shardCount(route.shardCount());
    var replicas = group.replicasCount(route.replicas().size());
    for (Endpoint replica : route.replicas()) {
      Fields.encodeEndpoint(replicas.next().endpoint(), replica);
    }
  }

  private @Nullable Route decodeRoute() {
    var group = decoder.route();
    if (!Fields.isPresent("route count", group.count())) {
      return null;
    }
    var replicaGroup = group.next().replicas();
    List<Endpoint> replicas = new ArrayList<>(replicaGroup.count());
    for (var replica : replicaGroup) {
      replicas.add(Fields.decodeEndpoint(replica.endpoint()));
    }
    return new Route(group.shardId(), group.routingVersion(), group.shardCount(), replicas);
  }
}
