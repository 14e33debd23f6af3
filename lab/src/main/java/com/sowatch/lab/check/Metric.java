package com.sowatch.lab.check;

import java.util.Locale;

/** The quantities that are summed for each second of scoring. */
public enum Metric {
  /** Viewers that started playing minus viewers that stopped. Warm-up counts in second 0. */
  VIEWER_DELTA,
  /** The part of {@link #VIEWER_DELTA} of protocol viewers. */
  PROTOCOL_VIEWER_DELTA,
  /** Pieces due, in the second of their deadline. */
  PIECES,
  LATE_PIECES,
  /** The part of {@link #PIECES} of the viewers that the gate applies to. */
  GATED_PIECES,
  GATED_LATE_PIECES,
  /** Pieces by direct admission because no list came in time. */
  DIRECT_PIECES,
  /** First pieces after a join or a seek, by direct admission. */
  DIRECT_START_PIECES,
  /** Time beyond pieces' deadlines for which playback waited, in the second in which it resumed. */
  STALL_MS,
  PLAYED_MS,
  GATED_STALL_MS,
  GATED_PLAYED_MS,
  PLAYED_BYTES,
  // Received bytes, wasted ones included, in the second in which their transfer ended.
  LOCAL_PEER_BYTES,
  CROSS_ISP_PEER_BYTES,
  LOCAL_SERVER_BYTES,
  CROSS_ISP_SERVER_BYTES,
  /** The part of the peers' bytes that passed through a relay. */
  RELAYED_BYTES,
  /** The part of the peers' bytes that the operator's policy has forbidden for 20 s or more. */
  FORBIDDEN_PEER_BYTES,
  /** The further crossings of bytes whose relay was in the ISP of neither end. */
  RELAY_DETOUR_BYTES,
  /** Received bytes that were not played: of failed copies, or unplayed at a seek or departure. */
  EXTRA_BYTES,
  /** The sum over all transfers of their received kilobytes times their map cost. */
  MAP_COST_KILOBYTES,
  TRANSFERS,
  /** The pieces of protocol viewers. */
  COMPUTED_PIECES,
  REFUSED_TRANSFERS,
  /** Transfers that failed for another reason, or were cancelled. */
  INCOMPLETE_TRANSFERS,
  CORRUPT_TRANSFERS,
  /** Datagrams by which viewers classify their routers. */
  PROBES,
  /** Rendezvous notices that passed their sources' routers. */
  NOTICES,
  /** Hints that passed their viewers' routers. */
  HINTS,
  PUNCHES,
  /** Viewers' exchanges that state a class other than that of their router, or none. */
  MISCLASSIFIED_EXCHANGES,
  UNCLASSIFIED_EXCHANGES,
  /** Attempts to connect to a peer. */
  PATHS,
  /** The part of {@link #PATHS} that was given up before it connected. */
  FAILED_PATHS,
  /** Lists received, amendments included. */
  LISTS,
  /** List requests that ended with a list, a refusal or a deferral. */
  LIST_REQUESTS,
  REFUSED_LIST_REQUESTS,
  /** The part of those that {@link RefusalAudit} counts. */
  REFUSALS_BESIDE_IDLE_SERVER,
  DEFERRED_LIST_REQUESTS,
  /** Exchanges and probes of servers, and of viewers that no event brought or restarted. */
  RESIDENT_EXCHANGES,
  /** Replies, notices and reflections that reached a running client. */
  TRACKER_MESSAGES,
  // In cluster mode, datagrams at the generators' sockets, retransmissions included.
  SENT_EXCHANGES,
  ACKNOWLEDGED_EXCHANGES,
  REFUSED_EXCHANGES,
  /** Acknowledgements that their client used: the goodput. */
  TIMELY_ACKNOWLEDGEMENTS,
  PACED_REPLIES,
  /** Waits for a leader's reply, in the second in which they began; see {@link AnswerChecker}. */
  ANSWER_NEEDS,
  /** The part of {@link #ANSWER_NEEDS} that had no reply within 3 s, and no time to return. */
  UNANSWERED_NEEDS,
  /** The part that had no reply within 3 s, and then waited for an earlier reply's return time. */
  POSTPONED_NEEDS,
  /** The time for which peers kept offering slots to a shard. */
  PEER_MS,
  /**
   * The part of {@link #PEER_MS} in which the last acknowledgement was older than a stamp lasts.
   */
  EXPIRED_PEER_MS,
  // Such periods, whether loss or pacing caused them.
  PEER_EXPIRIES,
  SERVER_EXPIRIES,
  /** Sources whose echo ran out under one leader, although they kept sending. */
  EXPIRED_LIVE_SOURCES,
  /** Assignments and range extensions that were checked against their source's record. */
  CHECKED_LISTINGS,
  /** Leases that brought a source exactly to its slots, where one more would be a violation. */
  SATURATING_LEASES,
  STARTED_AUDITS,
  AUDITS;

  /** Returns whether the values are changes of a level, so that their sum means nothing. */
  public boolean isDelta() {
    return this == VIEWER_DELTA || this == PROTOCOL_VIEWER_DELTA;
  }

  public String getKey() {
    return name().toLowerCase(Locale.ROOT);
  }
}
