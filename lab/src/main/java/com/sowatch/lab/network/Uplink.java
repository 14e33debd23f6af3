package com.sowatch.lab.network;

import com.sowatch.lab.diagnostics.Outcome;
import com.sowatch.protocol.Ticket;
import com.sowatch.source.UploadGate;
import java.util.ArrayList;
import java.util.List;

/**
 * A source's uploads: it admits them through the production {@link UploadGate}, and shares its
 * capacity among them. An upload whose end changes no other rate is removed only at the next event.
 */
final class Uplink extends Alarm {
  private final class Upload implements UploadGate.Upload {
    final long viewerId;
    final int transferId;
    final int byteCount;
    final Outcome outcome;
    double maxBytesPerMs;
    double bytesPerMs;
    double sentBytes;
    long updatedMs;
    long endMs = NEVER;

    Upload(TransferMessage.Request request, Outcome outcome) {
      viewerId = request.viewerId();
      transferId = request.transferId();
      byteCount = request.byteCount();
      this.outcome = outcome;
      maxBytesPerMs = request.maxBytesPerMs();
    }

    @Override
    public void abort() {
      interruptUpload(this, Outcome.RESET, host.group.getNowMs());
    }
  }

  private final Host host;
  private final UploadGate gate;
  private final List<Upload> uploads = new ArrayList<>(2);
  private double level = Double.POSITIVE_INFINITY;

  Uplink(Host host, long incarnation, int slotCount) {
    this.host = host;
    gate = new UploadGate(incarnation, slotCount);
  }

  int getLoadPercent(long nowMs) {
    removeFinishedUploads(nowMs);
    return gate.getLoadPercent(host.getLocalTime(nowMs));
  }

  /**
   * Starts an upload of {@code outcome}, which is sound or corrupt bytes, if the gate admits it.
   */
  void admitRequest(TransferMessage.Request request, Outcome outcome, long nowMs) {
    removeFinishedUploads(nowMs);
    var upload = new Upload(request, outcome);
    Ticket ticket = request.ticket();
    UploadGate.Verdict verdict =
        ticket == null
            ? gate.admitDirect(upload, host.getLocalTime(nowMs))
            : gate.admitTicketed(upload, ticket, request.titleId(), host.getLocalTime(nowMs));
    if (verdict == UploadGate.Verdict.ADMITTED) {
      uploads.add(upload);
      host.getRecorder().onUploadStarted(request.titleId(), request.piece(), nowMs);
    } else {
      Outcome refusal =
          switch (verdict) {
            case BUSY -> Outcome.BUSY;
            case OVERLOADED -> Outcome.OVERLOADED;
            default -> Outcome.INVALID_TICKET;
          };
      host.group.rejectRequest(request, refusal, nowMs);
    }
    allocateRates(nowMs);
  }

  void applyLimit(TransferMessage.Limit limit, long nowMs) {
    removeFinishedUploads(nowMs);
    for (Upload upload : uploads) {
      if (upload.viewerId == limit.viewerId() && upload.transferId == limit.transferId()) {
        upload.maxBytesPerMs = limit.maxBytesPerMs();
        if (limit.maxBytesPerMs() == 0) {
          removeUpload(upload, nowMs);
        }
        break;
      }
    }
    allocateRates(nowMs);
  }

  /** Applies a change of the host's slots or capacity. */
  void reconfigure(int slotCount, long nowMs) {
    removeFinishedUploads(nowMs);
    gate.setSlotCount(slotCount);
    allocateRates(nowMs);
  }

  void interruptUploads(Outcome outcome, long nowMs) {
    removeFinishedUploads(nowMs);
    while (!uploads.isEmpty()) {
      interruptUpload(uploads.getLast(), outcome, nowMs);
    }
    cancelAlarm();
  }

  @Override
  void onAlarm(long nowMs) {
    removeFinishedUploads(nowMs);
    allocateRates(nowMs);
  }

  private void interruptUpload(Upload upload, Outcome outcome, long nowMs) {
    setRate(upload, outcome, 0, nowMs);
    removeUpload(upload, nowMs);
  }

  private void removeFinishedUploads(long nowMs) {
    for (int i = uploads.size() - 1; i >= 0; i--) {
      if (uploads.get(i).endMs <= nowMs) {
        removeUpload(uploads.get(i), nowMs);
      }
    }
  }

  private void removeUpload(Upload upload, long nowMs) {
    uploads.remove(upload);
    gate.releaseSlot(upload);
    host.getRecorder().onUploadEnded(nowMs);
  }

  /**
   * Keeps the level while it fills the link within the tolerance. Otherwise each of a busy server's
   * events would change hundreds of rates by a fraction of a percent.
   */
  private void allocateRates(long nowMs) {
    double capacity = host.getUplinkBytesPerMs(nowMs);
    double demand = 0;
    double allocation = 0;
    for (Upload upload : uploads) {
      demand += upload.maxBytesPerMs;
      allocation += Math.min(upload.maxBytesPerMs, level);
    }
    if (demand <= capacity) {
      level = Double.POSITIVE_INFINITY;
    } else if (Math.abs(allocation - capacity) > FairShare.TOLERANCE * capacity) {
      level = FairShare.computeLevel(capacity, uploads, upload -> upload.maxBytesPerMs);
    }
    long alarmMs = uploads.isEmpty() ? NEVER : host.findUplinkChangeMs(nowMs);
    for (Upload upload : uploads) {
      double bytesPerMs = Math.min(upload.maxBytesPerMs, level);
      if (bytesPerMs != upload.bytesPerMs) {
        setRate(upload, upload.outcome, bytesPerMs, nowMs);
      }
      if (demand > capacity && uploads.size() > 1) {
        alarmMs = Math.min(alarmMs, upload.endMs);
      }
    }
    setAlarm(host.group.wheel, alarmMs);
  }

  private void setRate(Upload upload, Outcome outcome, double bytesPerMs, long nowMs) {
    upload.sentBytes += upload.bytesPerMs * (nowMs - upload.updatedMs);
    upload.updatedMs = nowMs;
    upload.bytesPerMs = bytesPerMs;
    upload.endMs = FairShare.computeEndMs(nowMs, upload.byteCount - upload.sentBytes, bytesPerMs);
    host.group.sendProgress(
        host.peerId,
        upload.viewerId,
        upload.transferId,
        outcome,
        upload.sentBytes,
        bytesPerMs,
        nowMs);
  }
}
