package com.sowatch.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.LeaseWindow;
import com.sowatch.protocol.Ticket;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class UploadGateTest {
  private static final long INCARNATION = 7;
  private static final int TITLE_ID = 3;
  private static final long EXPIRY_MS = 30_000;

  private static final class RecordingUpload implements UploadGate.Upload {
    boolean isAborted;

    @Override
    public void abort() {
      isAborted = true;
    }
  }

  private final UploadGate gate = new UploadGate(INCARNATION, 2);
  private final RecordingUpload first = new RecordingUpload();
  private final RecordingUpload second = new RecordingUpload();
  private final RecordingUpload third = new RecordingUpload();

  @Test
  void refusesUploadsBeyondSlotsUntilOneIsReleased() {
    admitLease(first, 1);
    admitLease(second, 2);
    assertThat(admitLease(third, 3)).isEqualTo(UploadGate.Verdict.BUSY);
    assertThat(gate.admitDirect(third, 0)).isEqualTo(UploadGate.Verdict.BUSY);

    gate.releaseSlot(first);

    assertThat(gate.admitDirect(third, 0)).isEqualTo(UploadGate.Verdict.ADMITTED);
  }

  @Test
  void ticketIsServedOnlyInItsWindowAndLosesItsSlotAtTheEnd() {
    gate.setSlotCount(1);
    var early = new Ticket(1, 1, TITLE_ID, INCARNATION, EXPIRY_MS, new LeaseWindow(8, 8), 0, 0);
    var late = new Ticket(2, 2, TITLE_ID, INCARNATION, EXPIRY_MS, new LeaseWindow(16, 8), 0, 0);

    assertThat(gate.admitTicketed(first, early, TITLE_ID, 8_999))
        .isEqualTo(UploadGate.Verdict.INVALID_TICKET);
    assertThat(gate.admitTicketed(first, early, TITLE_ID, 9_000))
        .isEqualTo(UploadGate.Verdict.ADMITTED);
    assertThat(early.getUploadEndMs(9_000)).isEqualTo(10_000);
    assertThat(gate.admitTicketed(second, late, TITLE_ID, 10_000))
        .isEqualTo(UploadGate.Verdict.ADMITTED);
    assertThat(first.isAborted).isTrue();
    assertThat(gate.admitTicketed(third, early, TITLE_ID, 10_000))
        .isEqualTo(UploadGate.Verdict.INVALID_TICKET);
  }

  @Test
  void invitesAtMostAHundredDirectRetriesASecond() {
    gate.setSlotCount(0);
    for (int nowMs = 0; nowMs < 2_000; nowMs++) {
      assertThat(gate.admitDirect(first, nowMs))
          .isEqualTo(nowMs % 1_000 < 100 ? UploadGate.Verdict.BUSY : UploadGate.Verdict.OVERLOADED);
    }
  }

  @Test
  void ticketPreemptsNewestDirectUpload() {
    gate.admitDirect(first, 0);
    gate.admitDirect(second, 0);

    assertThat(admitLease(third, 1)).isEqualTo(UploadGate.Verdict.ADMITTED);

    assertThat(first.isAborted).isFalse();
    assertThat(second.isAborted).isTrue();
    assertThat(gate.getDirectLoadPercent()).isEqualTo(50);
  }

  @Test
  void loadIsFullWhileLeasedUploadsCauseDirectRefusals() {
    admitLease(first, 1);
    admitLease(second, 2);
    assertThat(gate.getLoadPercent(0)).isZero();

    gate.admitDirect(third, 0);

    assertThat(gate.getLoadPercent(1_999)).isEqualTo(100);
    assertThat(gate.getLoadPercent(2_000)).isZero();
  }

  @Test
  void leaseOccupiesOneSlot() {
    admitLease(first, 1);
    admitLease(second, 1);
    gate.releaseSlot(first);

    assertThat(first.isAborted).isTrue();
    assertThat(gate.getUploadCount()).isEqualTo(1);
  }

  @Test
  void rejectsTicketOfEarlierIncarnationOtherTitleOrPastExpiry() {
    Ticket ticket = createTicket(1, EXPIRY_MS);

    assertThat(
            List.of(
                new UploadGate(INCARNATION + 1, 2).admitTicketed(first, ticket, TITLE_ID, 0),
                gate.admitTicketed(first, ticket, TITLE_ID + 1, 0),
                gate.admitTicketed(first, ticket, TITLE_ID, EXPIRY_MS)))
        .containsOnly(UploadGate.Verdict.INVALID_TICKET);
    assertThat(gate.getUploadCount()).isZero();
  }

  @Test
  void ticketPreemptsUploadWhoseTicketHasExpired() {
    gate.admitTicketed(first, createTicket(1, 100), TITLE_ID, 0);
    admitLease(second, 2);

    gate.admitTicketed(third, createTicket(3, EXPIRY_MS), TITLE_ID, 100);

    assertThat(first.isAborted).isTrue();
    assertThat(second.isAborted).isFalse();
  }

  @Test
  void loweredSlotsAbortDirectUploadsFirst() {
    gate.admitDirect(first, 0);
    admitLease(second, 1);

    gate.setSlotCount(1);

    assertThat(first.isAborted).isTrue();
    assertThat(second.isAborted).isFalse();
  }

  @Property(tries = 100, seed = "1")
  void runningUploadsNeverExceedSlots(@ForAll long seed) {
    Random random = new Random(seed);
    int slotCount = 3;
    UploadGate randomGate = new UploadGate(INCARNATION, slotCount);
    List<RecordingUpload> running = new ArrayList<>();
    for (int nowMs = 0; nowMs < 200; nowMs++) {
      RecordingUpload upload = new RecordingUpload();
      int action = random.nextInt(10);
      if (action == 0) {
        slotCount = random.nextInt(5);
        randomGate.setSlotCount(slotCount);
      } else if (action < 3 && !running.isEmpty()) {
        randomGate.releaseSlot(running.remove(random.nextInt(running.size())));
      } else {
        Ticket ticket = createTicket(random.nextInt(6), nowMs + random.nextLong(20));
        UploadGate.Verdict verdict =
            action < 6
                ? randomGate.admitDirect(upload, nowMs)
                : randomGate.admitTicketed(upload, ticket, TITLE_ID, nowMs);
        if (verdict == UploadGate.Verdict.ADMITTED) {
          running.add(upload);
        }
      }
      running.removeIf(other -> other.isAborted);
      assertThat(running.size())
          .isEqualTo(randomGate.getUploadCount())
          .isLessThanOrEqualTo(slotCount);
    }
  }

  private UploadGate.Verdict admitLease(RecordingUpload upload, long leaseId) {
    return gate.admitTicketed(upload, createTicket(leaseId, EXPIRY_MS), TITLE_ID, 0);
  }

  private static Ticket createTicket(long leaseId, long expiryMs) {
    return new Ticket(leaseId, 100, TITLE_ID, INCARNATION, expiryMs, 0, 0);
  }
}
