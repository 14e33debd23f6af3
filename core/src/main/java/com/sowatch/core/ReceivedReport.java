package com.sowatch.core;

import com.sowatch.alto.Topology;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Hashing;
import com.sowatch.protocol.ViewingReport;

/**
 * A viewing report, as one tracker received it.
 *
 * @param id equal in every tracker that receives the report
 * @param viewerGroup a group of {@code topology}
 * @param isPossibleDuplicate whether another leader or shard may have had it. This is false for at
 *     most one of a report's receptions
 */
public record ReceivedReport(
    long id,
    Topology topology,
    int viewerGroup,
    boolean isInCohort,
    ViewingReport report,
    boolean isPossibleDuplicate) {
  /** A report without a number keeps its id only while it is sent to one shard. */
  public static long computeId(long peerId, Exchange exchange, ViewingReport report) {
    long sequence = report.firstSequence() == 0 ? exchange.sequence() : report.firstSequence();
    long id = Hashing.mixBits(Hashing.mixBits(peerId) ^ exchange.incarnation());
    id = Hashing.mixBits(id ^ (report.number() == 0 ? ~sequence : report.number()));
    return Hashing.mixBits(id ^ ((long) report.titleId() << 32 | report.viewingMs()));
  }
}
