package com.sowatch.server.account;

import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.protocol.ViewerIds;
import com.sowatch.protocol.auth.RevokedSubjects;
import com.sowatch.protocol.auth.Token;
import java.security.SecureRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Without a login, every caller gets an identity and may watch every title. */
final class PublicAccessPolicy implements AccessPolicy {
  private final Supplier<RevokedSubjects> revokedSubjects;
  private final SecureRandom random = new SecureRandom();

  PublicAccessPolicy(Supplier<RevokedSubjects> revokedSubjects) {
    this.revokedSubjects = revokedSubjects;
  }

  /** The random id of an earlier release can look like a revoked subject's. */
  @Override
  public Entitlement authorizeCredential(HttpCall call, @Nullable Token previous) {
    return new Entitlement(
        previous != null && !revokedSubjects.get().containsPeer(previous.peerId())
            ? previous.peerId()
            : random.nextLong(ViewerIds.MIN_VIEWER_ID, ViewerIds.MIN_SUBJECT_ID),
        _ -> true);
  }

  @Override
  public Entitlement authorizeDescriptor(HttpCall call, Token viewer) throws HttpError {
    if (revokedSubjects.get().containsPeer(viewer.peerId())) {
      throw AccessPolicy.rejectRevokedId();
    }
    return new Entitlement(viewer.peerId(), _ -> true);
  }
}
