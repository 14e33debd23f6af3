package com.sowatch.tracker.shard;

import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.protocol.auth.ContentTag;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.PassSigner;
import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.protocol.auth.Token;
import com.sowatch.protocol.wire.AuthorizedExchange;
import org.jspecify.annotations.Nullable;

/**
 * Keeps from the shards every demand that the account service has not granted. Lists, tickets,
 * lease renewals and range extensions all answer a demand. Not thread-safe.
 */
final class GrantChecker {
  /** Any server can sign a pass, and a reservation is permanent, so half of the ids stay free. */
  private static final int MAX_RESERVED_TITLE_ID = Limits.MAX_TITLE_ID / 2;

  /** The viewer needs a new descriptor first, or has to close the title. */
  private static final int RETRY_MS = 2_000;

  private static final Refusal NOT_GRANTED = new Refusal(RefusalReason.NOT_GRANTED, RETRY_MS);

  private final PassSigner signer;

  GrantChecker(KeyRing keyRing) {
    signer = keyRing.deriveAccessKeys().createSigner();
  }

  /**
   * Call before any other check. Every other reply then tells a viewer, also one that plays from
   * its cache and has no demand, that the title of its pass is not withdrawn. A granted demand's
   * tickets inherit the content tag of its pass, through {@code sender}.
   */
  @Nullable Refusal findRefusal(
      AuthorizedExchange request, ClientSender sender, NodeState node, long nowEpochSecond) {
    Token token = request.getCredential().token();
    if (node.revokedSubjects.containsPeer(token.peerId()) && token.role() == Role.VIEWER) {
      return Refusal.createRevocation(RETRY_MS, node.revocationVersion);
    }
    AccessPass pass = request.getAccessPass();
    // An id that this catalogue lacks is served, since its sources compare the ticket's tag.
    ContentTag registeredTag = pass == null ? null : node.contentTags.get(pass.titleId());
    if (pass != null && registeredTag == null && pass.titleId() > node.maxUnknownTitleId.get()) {
      recordUnknownTitle(pass, node);
    }
    if (pass != null && registeredTag != null && !signer.mayOpenContent(pass, registeredTag)) {
      return NOT_GRANTED;
    }
    if (pass != null && node.context.policy.withdrawnTitleIds().contains(pass.titleId())) {
      return Refusal.createWithdrawal(
          RETRY_MS, node.getWithdrawalAgeMs(), node.findWithdrawalVersion(pass.titleId()));
    }
    sender.setRevocationUnknown(node.isPolicyStale());
    Demand demand = request.getExchange().demand();
    if (demand == null) {
      return null;
    }
    if (pass == null || pass.viewerId() != token.peerId()) {
      return NOT_GRANTED;
    }
    if (sender.hasVerifiedPass(pass)) {
      return pass.titleId() == demand.titleId() && nowEpochSecond < pass.expiryEpochSecond()
          ? null
          : NOT_GRANTED;
    }
    try {
      sender.setVerifiedPass(pass, signer.verifyPass(pass, demand.titleId(), nowEpochSecond));
      return null;
    } catch (RejectedException _) {
      return NOT_GRANTED;
    }
  }

  /** An expired pass also proves that its id was assigned. */
  private void recordUnknownTitle(AccessPass pass, NodeState node) {
    if (pass.titleId() <= MAX_RESERVED_TITLE_ID && signer.isAuthentic(pass)) {
      node.maxUnknownTitleId.accumulateAndGet(pass.titleId(), Math::max);
    }
  }
}
