package com.sowatch.protocol.wire;

import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Cadence;
import com.sowatch.protocol.Capabilities;
import com.sowatch.protocol.Connectivity;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.HeldLease;
import com.sowatch.protocol.HoldingsUpdate;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Offer;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.SourceFailure;
import com.sowatch.protocol.Usage;
import com.sowatch.protocol.ViewingReport;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.protocol.sbe.ExchangeDecoder;
import com.sowatch.protocol.sbe.ExchangeEncoder;
import com.sowatch.protocol.sbe.FailureCode;
import com.sowatch.protocol.sbe.MessageHeaderDecoder;
import com.sowatch.protocol.sbe.MessageHeaderEncoder;
import com.sowatch.protocol.sbe.PurposeCode;
import com.sowatch.protocol.sbe.ReachabilityCode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** Converts between exchanges and their SBE form. Not thread-safe. */
final class ExchangeFormat {
  private static final EnumMapping<Purpose, PurposeCode> PURPOSES =
      new EnumMapping<>(Purpose.class, PurposeCode.class);
  private static final EnumMapping<FailureKind, FailureCode> FAILURE_KINDS =
      new EnumMapping<>(FailureKind.class, FailureCode.class);
  private static final EnumMapping<Reachability, ReachabilityCode> REACHABILITIES =
      new EnumMapping<>(Reachability.class, ReachabilityCode.class);

  private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
  private final MessageHeaderDecoder headerDecoder = new MessageHeaderDecoder();
  private final ExchangeEncoder encoder = new ExchangeEncoder();
  private final ExchangeDecoder decoder = new ExchangeDecoder();
  private final ByteBuffer scratch = ByteBuffer.allocate(Limits.MAX_HOLDINGS_BYTES);

  private @Nullable AccessPass accessPass;

  /** Returns the number of bytes written. */
  int encodeExchange(Exchange exchange, @Nullable AccessPass pass, MutableDirectBuffer buffer) {
    Usage usage = exchange.usage();
    encoder
        .wrapAndApplyHeader(buffer, 0, headerEncoder)
        .shardId(exchange.shardId())
        .incarnation(exchange.incarnation())
        .sequence(exchange.sequence())
        .purpose(PURPOSES.encodeValue(exchange.purpose()))
        .routingVersion(exchange.routingVersion())
        .auditFirstScope(exchange.auditFirstScope())
        .pieceCount(usage.pieceCount())
        .latePieceCount(usage.latePieceCount())
        .directKibibytes(usage.directKibibytes())
        .isRetry(Fields.encodeBoolean(exchange.isRetry()))
        .capabilities(exchange.capabilities());
    Fields.encodeStamp(encoder.echo(), exchange.echo());
    encodeOffer(exchange.offer());
    encodeDemand(exchange.demand());
    var leases = encoder.leasesCount(usage.leases().size() + usage.releasedLeases().size());
    for (HeldLease lease : usage.leases()) {
      leases.next().leaseId(lease.leaseId()).deliveredKibibytes(lease.deliveredKibibytes());
    }
    for (HeldLease lease : usage.releasedLeases()) {
      leases.next().leaseId(lease.leaseId()).deliveredKibibytes(-lease.deliveredKibibytes());
    }
    var failures = encoder.failuresCount(usage.failures().size());
    for (SourceFailure failure : usage.failures()) {
      failures.next().sourceId(failure.sourceId()).kind(FAILURE_KINDS.encodeValue(failure.kind()));
    }
    encodeAccessPass(pass);
    boolean hasCacheRole = exchange.wakeShardId() != null || exchange.isCopier();
    boolean hasReports = !usage.viewingReports().isEmpty();
    Endpoint alternate = exchange.offer() == null ? null : exchange.offer().alternateEndpoint();
    if (alternate != null) {
      Fields.encodeEndpoint(encoder.alternateEndpointCount(1).next().endpoint(), alternate);
    } else if (exchange.connectivity() != null || hasCacheRole || hasReports) {
      encoder.alternateEndpointCount(0);
    }
    if (exchange.connectivity() != null) {
      encodeConnectivity(exchange.connectivity());
    } else if (hasCacheRole || hasReports) {
      encoder.connectivityCount(0);
    }
    if (hasCacheRole) {
      encoder
          .cacheRoleCount(1)
          .next()
          .wakeShardId(Fields.encodeShardId(exchange.wakeShardId()))
          .isCopier(Fields.encodeBoolean(exchange.isCopier()));
    } else if (hasReports) {
      encoder.cacheRoleCount(0);
    }
    if (hasReports) {
      encodeViewingReports(usage.viewingReports());
    }
    return encoder.limit();
  }

  private void encodeViewingReports(List<ViewingReport> reports) {
    var group = encoder.viewingReportsCount(reports.size());
    for (ViewingReport report : reports) {
      group
          .next()
          .firstSequence(report.firstSequence())
          .titleId(report.titleId())
          .peerKibibytes(report.peerKibibytes())
          .serverKibibytes(report.serverKibibytes())
          .originKibibytes(report.originKibibytes())
          .viewingMs(report.viewingMs())
          .startupCount((short) report.startupCount())
          .startupMs(report.startupMs())
          .stallCount((short) report.stallCount())
          .stallMs(report.stallMs())
          .isMoved(Fields.encodeBoolean(report.isMoved()))
          .number(report.number())
          .ageSeconds(report.ageSeconds());
    }
  }

  private List<ViewingReport> decodeViewingReports() {
    if (!hasAnotherGroup()) {
      return List.of();
    }
    var group = decoder.viewingReports();
    Arguments.checkRange(
        "viewing report count", group.count(), 0, ViewingReport.MAX_COUNT_PER_EXCHANGE);
    return switch (group.count()) {
      case 0 -> List.of();
      case 1 -> List.of(decodeViewingReport(group.next()));
      default -> List.of(decodeViewingReport(group.next()), decodeViewingReport(group.next()));
    };
  }

  private static ViewingReport decodeViewingReport(ExchangeDecoder.ViewingReportsDecoder entry) {
    boolean hasNumber =
        entry.actingBlockLength()
            >= ExchangeDecoder.ViewingReportsDecoder.ageSecondsEncodingOffset() + Short.BYTES;
    return new ViewingReport(
        entry.firstSequence(),
        entry.titleId(),
        entry.peerKibibytes(),
        entry.serverKibibytes(),
        entry.originKibibytes(),
        entry.viewingMs(),
        entry.startupCount(),
        entry.startupMs(),
        entry.stallCount(),
        entry.stallMs(),
        entry.actingBlockLength() > ExchangeDecoder.ViewingReportsDecoder.isMovedEncodingOffset()
            && Fields.decodeBoolean(entry.isMoved()),
        hasNumber ? entry.number() : 0,
        hasNumber ? entry.ageSeconds() : 0);
  }

  /** Ignores trailing bytes, which are padding or fields of a later version. */
  Exchange decodeExchange(DirectBuffer buffer) {
    int templateId = Fields.readTemplateId(headerDecoder, buffer);
    Arguments.checkRange(
        "templateId", templateId, ExchangeDecoder.TEMPLATE_ID, ExchangeDecoder.TEMPLATE_ID);
    decoder.wrapAndApplyHeader(buffer, 0, headerDecoder);
    Offer offer = decodeOffer();
    Demand demand = decodeDemand();
    List<HeldLease> releasedLeases = new ArrayList<>(0);
    List<HeldLease> leases = decodeLeases(releasedLeases);
    List<SourceFailure> failures = decodeFailures();
    accessPass = decodeAccessPass();
    Endpoint alternate = decodeAlternateEndpoint();
    Connectivity connectivity = decodeConnectivity();
    ExchangeDecoder.CacheRoleDecoder cacheRole = findCacheRole();
    var usage =
        new Usage(
            leases,
            failures,
            decoder.pieceCount(),
            decoder.latePieceCount(),
            decoder.directKibibytes(),
            releasedLeases,
            decodeViewingReports());
    return new Exchange(
        decoder.shardId(),
        decoder.incarnation(),
        decoder.sequence(),
        PURPOSES.decodeValue(decoder.purpose()),
        Fields.decodeStamp(decoder.echo()),
        decoder.routingVersion(),
        offer == null || alternate == null ? offer : offer.withAlternateEndpoint(alternate),
        demand,
        usage,
        decoder.auditFirstScope(),
        Fields.decodeBoolean(decoder.isRetry()),
        connectivity,
        cacheRole == null ? null : Fields.decodeShardId(cacheRole.wakeShardId()),
        cacheRole != null && Fields.decodeBoolean(cacheRole.isCopier()),
        hasField(ExchangeDecoder.capabilitiesEncodingOffset(), Integer.BYTES)
            ? decoder.capabilities()
            : Capabilities.NONE);
  }

  /** Returns whether the exchange's fixed fields include one that was added in version 1. */
  private boolean hasField(int offset, int length) {
    return headerDecoder.version() >= 1 && headerDecoder.blockLength() >= offset + length;
  }

  /** Returns the pass that follows the exchange that {@link #decodeExchange} has just read. */
  @Nullable AccessPass getAccessPass() {
    return accessPass;
  }

  /** Padding reads as empty groups. */
  private boolean hasAnotherGroup() {
    return decoder.buffer().capacity() - decoder.limit()
        >= ExchangeDecoder.ConnectivityDecoder.sbeHeaderSize();
  }

  private ExchangeDecoder.@Nullable CacheRoleDecoder findCacheRole() {
    if (!hasAnotherGroup()) {
      return null;
    }
    var group = decoder.cacheRole();
    return Fields.isPresent("cache role count", group.count()) ? group.next() : null;
  }

  private @Nullable Endpoint decodeAlternateEndpoint() {
    if (!hasAnotherGroup()) {
      return null;
    }
    var group = decoder.alternateEndpoint();
    return Fields.isPresent("alternate endpoint count", group.count())
        ? Fields.decodeEndpoint(group.next().endpoint())
        : null;
  }

  private void encodeConnectivity(Connectivity connectivity) {
    var group =
        encoder
            .connectivityCount(1)
            .next()
            .reachability(REACHABILITIES.encodeValue(connectivity.reachability()))
            .mappingCookie(connectivity.mappingCookie())
            .relaySlotCount((short) connectivity.relaySlotCount())
            .isRendezvousRequested(Fields.encodeBoolean(connectivity.isRendezvousRequested()));
    Fields.encodeLocalEndpoint(group.localEndpoint(), connectivity.localEndpoint());
    Fields.encodeFingerprint(group.keyFingerprint(), connectivity.keyFingerprint());
  }

  private @Nullable Connectivity decodeConnectivity() {
    if (!hasAnotherGroup()) {
      return null;
    }
    var group = decoder.connectivity();
    if (!Fields.isPresent("connectivity count", group.count())) {
      return null;
    }
    group.next();
    return new Connectivity(
        REACHABILITIES.decodeValue(group.reachability()),
        group.mappingCookie(),
        Fields.decodeBoolean(group.isRendezvousRequested()),
        Fields.decodeLocalEndpoint(group.localEndpoint()),
        Fields.decodeFingerprint(group.keyFingerprint()),
        group.actingBlockLength()
                > ExchangeDecoder.ConnectivityDecoder.relaySlotCountEncodingOffset()
            ? group.relaySlotCount()
            : 0);
  }

  private @Nullable AccessPass decodeAccessPass() {
    var group = decoder.accessPass();
    if (!Fields.isPresent("access pass count", group.count())) {
      return null;
    }
    group.next();
    return new AccessPass(
        group.keyId(),
        group.viewerId(),
        group.titleId(),
        group.expiryEpochSecond(),
        group.macHigh(),
        group.macLow());
  }

  private void encodeAccessPass(@Nullable AccessPass pass) {
    var group = encoder.accessPassCount(pass == null ? 0 : 1);
    if (pass != null) {
      group
          .next()
          .keyId(pass.keyId())
          .viewerId(pass.viewerId())
          .titleId(pass.titleId())
          .expiryEpochSecond(pass.expiryEpochSecond())
          .macHigh(pass.macHigh())
          .macLow(pass.macLow());
    }
  }

  private void encodeOffer(@Nullable Offer offer) {
    var group = encoder.offerCount(offer == null ? 0 : 1);
    if (offer != null) {
      HoldingsUpdate update = offer.update();
      group
          .next()
          .port(offer.port())
          .budget(offer.budget())
          .leaseLimit(offer.leaseLimit())
          .loadPercent((short) offer.loadPercent())
          .clockMs(offer.clockMs())
          .baseSequence(update.baseSequence())
          .sequence(update.sequence())
          .isComplete(Fields.encodeBoolean(update.isComplete()))
          .budgetCells(offer.budgetCells())
          .leaseLimitCells(offer.leaseLimitCells())
          .slotKilobitsPerSecond(offer.slotKilobitsPerSecond())
          .putHoldings(scratch.array(), 0, Fields.encodeHoldings(update.holdings(), scratch));
    }
  }

  private @Nullable Offer decodeOffer() {
    var group = decoder.offer();
    if (!Fields.isPresent("offer count", group.count())) {
      return null;
    }
    group.next();
    int length =
        group.getHoldings(scratch.array(), 0, Fields.checkHoldingsLength(group.holdingsLength()));
    return new Offer(
        group.port(),
        group.budget(),
        group.leaseLimit(),
        group.loadPercent(),
        group.clockMs(),
        new HoldingsUpdate(
            group.baseSequence(),
            group.sequence(),
            Fields.decodeBoolean(group.isComplete()),
            Fields.decodeHoldings(scratch, length)),
        null,
        group.budgetCells(),
        group.leaseLimitCells(),
        group.slotKilobitsPerSecond());
  }

  private void encodeDemand(@Nullable Demand demand) {
    var group = encoder.demandCount(demand == null ? 0 : 1);
    if (demand != null) {
      group
          .next()
          .titleId(demand.titleId())
          .firstPiece(demand.firstPiece())
          .pieceCount(demand.pieceCount())
          .slotCount((short) demand.slotCount())
          .minMapVersion(demand.minMapVersion())
          .isUrgent(Fields.encodeBoolean(demand.isUrgent()))
          .isFallback(Fields.encodeBoolean(demand.isFallback()));
      encodeCadence(group, demand.cadence());
    }
  }

  private static void encodeCadence(
      ExchangeEncoder.DemandEncoder demand, @Nullable Cadence cadence) {
    var group = demand.cadenceCount(cadence == null ? 0 : 1);
    if (cadence != null) {
      group
          .next()
          .pieceBytes(cadence.pieceBytes())
          .intervalMs(cadence.intervalMs())
          .startMs(cadence.startMs())
          .downlinkMs(cadence.downlinkMs())
          .setupMs(cadence.setupMs())
          .guardMs(cadence.guardMs())
          .maxLeadSeconds(cadence.maxLeadSeconds());
    }
  }

  private static @Nullable Cadence decodeCadence(ExchangeDecoder.DemandDecoder demand) {
    var group = demand.cadence();
    if (!Fields.isPresent("cadence count", group.count())) {
      return null;
    }
    group.next();
    return new Cadence(
        group.pieceBytes(),
        group.intervalMs(),
        group.startMs(),
        group.downlinkMs(),
        group.setupMs(),
        group.guardMs(),
        group.maxLeadSeconds());
  }

  private @Nullable Demand decodeDemand() {
    var group = decoder.demand();
    if (!Fields.isPresent("demand count", group.count())) {
      return null;
    }
    group.next();
    return new Demand(
        group.titleId(),
        group.firstPiece(),
        group.pieceCount(),
        group.slotCount(),
        group.minMapVersion(),
        Fields.decodeBoolean(group.isUrgent()),
        Fields.decodeBoolean(group.isFallback()),
        decodeCadence(group));
  }

  /** Returns the held leases, and adds the others to {@code releasedLeases}. */
  private List<HeldLease> decodeLeases(List<HeldLease> releasedLeases) {
    var leaseGroup = decoder.leases();
    List<HeldLease> leases = new ArrayList<>(leaseGroup.count());
    for (var lease : leaseGroup) {
      int kibibytes = lease.deliveredKibibytes();
      (kibibytes < 0 ? releasedLeases : leases)
          .add(new HeldLease(lease.leaseId(), Math.abs(kibibytes)));
    }
    return leases;
  }

  private List<SourceFailure> decodeFailures() {
    var failureGroup = decoder.failures();
    List<SourceFailure> failures = new ArrayList<>(failureGroup.count());
    for (var failure : failureGroup) {
      failures.add(
          new SourceFailure(failure.sourceId(), FAILURE_KINDS.decodeValue(failure.kind())));
    }
    return failures;
  }
}
