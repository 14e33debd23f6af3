package com.sowatch.lab.check;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.Offer;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Usage;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads a source's holdings back from a shard. Meanwhile the source's own exchanges are withheld,
 * so that it cannot repair a loss before the audit has seen it. Each of them triggers an audit
 * request to the same tracker instead, which reuses the source's retransmission and leader search.
 * While audits are shed, an exchange that cannot change the holdings passes, so the source stays
 * registered.
 */
final class Audit {
  /** Audit requests are numbered from here, above any exchange of the source itself. */
  static final long FIRST_SEQUENCE = 1L << 40;

  /** The link's holdings when the audit began. */
  final ShardLink expected;

  final List<Holding> stored = new ArrayList<>();
  Endpoint tracker;
  Exchange withheldExchange;
  Stamp echo;
  long requestSequence;

  Audit(ShardLink link, Endpoint tracker, Exchange withheldExchange) {
    expected = link.copyHoldings();
    this.tracker = tracker;
    this.withheldExchange = withheldExchange;
    echo = withheldExchange.echo();
  }

  /** Returns whether the withheld exchange leaves the shard's holdings as they are. */
  boolean isWithheldExchangeReadOnly() {
    Offer offer = withheldExchange.offer();
    return offer == null
        || (offer.update().baseSequence() > 0
            && offer.update().baseSequence() == offer.update().sequence());
  }

  /** Returns the request for the next page. */
  Exchange buildRequest(long sequence) {
    requestSequence = sequence;
    return new Exchange(
        withheldExchange.shardId(),
        withheldExchange.incarnation(),
        sequence,
        Purpose.AUDIT,
        echo,
        withheldExchange.routingVersion(),
        null,
        null,
        Usage.NONE,
        stored.isEmpty() ? 0 : stored.getLast().scope() + 1);
  }
}
