package com.sowatch.client.logic;

import com.sowatch.protocol.Signal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Carries WebRTC offers and answers through the leases' shards. A viewer repeats its offer until it
 * has the answer, and a source answers each repetition. Call {@link #poll} after every other
 * method. See journal/browser.md.
 */
public final class SignalExchange {
  /** No method may call back into the exchange. */
  public interface Environment {
    /** Sends {@code signal} to the leader of its shard. */
    void sendSignal(Signal signal);

    /** Creates a connection for a viewer's offer, and later calls {@link #sendAnswer}. */
    void acceptOffer(Signal offer);

    void applyAnswer(Path path, Signal answer);
  }

  /** The first repetition is early, since a shard drops signals until a join's origin is proved. */
  private static final int[] OFFER_DELAYS_MS = {0, 150, 400, 900, 1_900};

  /** Longer than a viewer repeats an offer. */
  private static final int RETENTION_MS = 5_000;

  /** The most connections that a source creates in {@link #RETENTION_MS}, for each slot. */
  private static final int OFFERS_PER_SLOT = 8;

  private static final class SentOffer {
    final Path path;
    final Signal signal;
    final long firstSentMs;
    int sendCount;

    SentOffer(Path path, Signal signal, long firstSentMs) {
      this.path = path;
      this.signal = signal;
      this.firstSentMs = firstSentMs;
    }

    long getNextSendMs() {
      return sendCount < OFFER_DELAYS_MS.length
          ? firstSentMs + OFFER_DELAYS_MS[sendCount]
          : Long.MAX_VALUE;
    }
  }

  private static final class AcceptedOffer {
    final Signal signal;
    final long receivedMs;
    @Nullable Signal answer;

    AcceptedOffer(Signal signal, long receivedMs) {
      this.signal = signal;
      this.receivedMs = receivedMs;
    }

    boolean isSameConnection(Signal other) {
      return signal.viewerId() == other.viewerId() && signal.password().equals(other.password());
    }
  }

  private final Environment environment;
  private final long peerId;
  private final List<SentOffer> sentOffers = new ArrayList<>();
  private final List<AcceptedOffer> acceptedOffers = new ArrayList<>();

  public SignalExchange(Environment environment, long peerId) {
    this.environment = environment;
    this.peerId = peerId;
  }

  /** The lease id and viewer id of {@code description} are ignored. */
  public void sendOffer(Path path, Signal description, long nowMs) {
    sentOffers.add(new SentOffer(path, description, nowMs));
  }

  public void cancelOffer(Path path) {
    sentOffers.removeIf(offer -> offer.path == path);
  }

  /** The lease id and viewer id of {@code description} are ignored. */
  public void sendAnswer(Signal offer, Signal description) {
    for (AcceptedOffer accepted : acceptedOffers) {
      if (accepted.isSameConnection(offer)) {
        accepted.answer = description;
      }
    }
    sendSignal(offer.leaseId(), offer.viewerId(), description);
  }

  /** Handles an authenticated signal, for a peer that offers {@code slotCount} slots. */
  public void onSignal(Signal signal, int slotCount, long nowMs) {
    if (signal.viewerId() == peerId) {
      onAnswer(signal);
      return;
    }
    acceptedOffers.removeIf(old -> nowMs - old.receivedMs >= RETENTION_MS);
    for (AcceptedOffer accepted : acceptedOffers) {
      if (accepted.isSameConnection(signal)) {
        if (accepted.answer != null) {
          sendSignal(signal.leaseId(), signal.viewerId(), accepted.answer);
        }
        return;
      }
    }
    if (acceptedOffers.size() < OFFERS_PER_SLOT * slotCount) {
      acceptedOffers.add(new AcceptedOffer(signal, nowMs));
      environment.acceptOffer(signal);
    }
  }

  /** Sends the offers that are due, and returns when to poll next at the latest. */
  public long poll(long nowMs) {
    long nextMs = Long.MAX_VALUE;
    for (SentOffer offer : sentOffers) {
      if (nowMs >= offer.getNextSendMs()) {
        offer.sendCount++;
        sendSignal(offer.path.leaseId, peerId, offer.signal);
      }
      nextMs = Math.min(nextMs, offer.getNextSendMs());
    }
    return nextMs;
  }

  private void onAnswer(Signal answer) {
    for (SentOffer offer : sentOffers) {
      if (offer.path.leaseId == answer.leaseId()) {
        cancelOffer(offer.path);
        environment.applyAnswer(offer.path, answer);
        return;
      }
    }
  }

  private void sendSignal(long leaseId, long viewerId, Signal description) {
    environment.sendSignal(
        new Signal(
            leaseId,
            viewerId,
            description.endpoint(),
            description.localCandidate(),
            description.fingerprint(),
            description.usernameFragment(),
            description.password()));
  }
}
