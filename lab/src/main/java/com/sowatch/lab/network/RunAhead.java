package com.sowatch.lab.network;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Timing;

/**
 * Fires a protocol viewer's alarms during a computed transfer early, while its state is in the
 * processor's cache. The logic sees each alarm's own time, and what it sends leaves at that time.
 * An unsolicited message that arrives in between is handled at the time that the logic has reached.
 */
final class RunAhead {
  /** Bounds the delay of the answer to an unsolicited message. */
  static final int MAX_ADVANCE_MS = 2_000;

  /** Covers a handshake with one retransmission. */
  private static final int INPUT_WAIT_MS = 1_500;

  /** An exchange that waits for the time at which the logic sent it. */
  record Departure(ViewerHost viewer, Endpoint tracker, Exchange exchange)
      implements TimerWheel.Task {
    @Override
    public void run(long nowMs) {
      if (viewer.listIndex >= 0) {
        viewer.recordExchange(tracker, exchange);
      }
    }
  }

  private final ViewerHost viewer;

  /** The latest time that the logic has seen early. */
  private long reachedMs = -1;

  private long inputWaitEndMs;
  private long replyWaitEndMs;
  private int unansweredCount;

  RunAhead(ViewerHost viewer) {
    this.viewer = viewer;
  }

  long getReachedMs() {
    return reachedMs;
  }

  /** Call for anything but an exchange that may soon cause an input, such as a handshake. */
  void expectInput() {
    inputWaitEndMs = viewer.group.getNowMs() + INPUT_WAIT_MS;
  }

  void sendExchange(Endpoint tracker, Exchange exchange) {
    long nowMs = Math.max(viewer.group.getNowMs(), reachedMs);
    unansweredCount = nowMs < replyWaitEndMs ? unansweredCount + 1 : 1;
    replyWaitEndMs = nowMs + Timing.REPLY_TIMEOUT_MS;
    if (nowMs == reachedMs) {
      viewer.group.wheel.schedule(nowMs, new Departure(viewer, tracker, exchange));
    } else {
      viewer.recordExchange(tracker, exchange);
    }
  }

  void onReply(boolean hasList) {
    if (--unansweredCount <= 0) {
      replyWaitEndMs = 0;
    }
    if (hasList) {
      expectInput();
    }
  }

  /** Stops before the session's next change, and as soon as the logic waits for any input. */
  void runAlarms(Downlink downlink, long nowMs) {
    HostGroup group = viewer.group;
    if (!viewer.isProtocolViewer || group.aheadMs > 0 || nowMs < viewer.suspensionEndMs) {
      return;
    }
    long endMs = Math.min(nowMs + MAX_ADVANCE_MS, viewer.getNextActionMs());
    while (Math.max(inputWaitEndMs, replyWaitEndMs) <= Math.max(nowMs, reachedMs)) {
      Download download = downlink.findOnlyComputedDownload();
      Alarm alarm =
          download == null || viewer.getAlarmMs() <= download.getAlarmMs() ? viewer : download;
      if (download == null || alarm.getAlarmMs() >= endMs) {
        break;
      }
      reachedMs = Math.max(reachedMs, alarm.getAlarmMs());
      group.aheadMs = reachedMs;
      alarm.run(alarm.getAlarmMs());
    }
    group.aheadMs = 0;
  }
}
