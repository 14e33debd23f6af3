package com.sowatch.server.account;

import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.protocol.ViewerIds;
import com.sowatch.protocol.auth.RevokedSubjects;
import com.sowatch.protocol.auth.Token;
import com.sowatch.protocol.io.ServiceRequests;
import com.sowatch.source.runtime.MonotonicClock;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Requires a login token with every request, and gives each subject {@link ViewerIds} of its own.
 */
final class LoginAccessPolicy implements AccessPolicy {
  private final LoginVerifier verifier;
  private final PeerIdLimiter limiter;
  private final Supplier<RevokedSubjects> revokedSubjects;
  private final InstantSource clock;
  private final SecureRandom random = new SecureRandom();

  LoginAccessPolicy(
      LoginConfig config,
      JwksCache jwks,
      Supplier<RevokedSubjects> revokedSubjects,
      InstantSource clock) {
    verifier = new LoginVerifier(config, jwks, clock);
    limiter = new PeerIdLimiter(config.newPeerIdsPerHour());
    this.revokedSubjects = revokedSubjects;
    this.clock = clock;
  }

  @Override
  public Entitlement authorizeCredential(HttpCall call, @Nullable Token previous)
      throws HttpError, InterruptedException {
    Login login = verifyLogin(call, previous);
    if (previous != null && ownsCredential(login.subject(), previous)) {
      return new Entitlement(previous.peerId(), login::grantsTitle);
    }
    long delayMs = limiter.acquireOrGetDelayMs(login.subject(), MonotonicClock.readMs());
    if (delayMs > 0) {
      long delaySeconds = Math.ceilDiv(delayMs, 1_000);
      call.setResponseHeader("Retry-After", Long.toString(delaySeconds));
      throw new HttpError(
          429, "this user has reached new_peer_ids_per_hour; try again in " + delaySeconds + " s");
    }
    long subjectKey = revokedSubjects.get().selectSubjectKey(login.subject());
    return new Entitlement(
        subjectKey | random.nextLong(1L << ViewerIds.DEVICE_BITS), login::grantsTitle);
  }

  @Override
  public Entitlement authorizeTitles(HttpCall call) throws HttpError, InterruptedException {
    return new Entitlement(0, verifyLogin(call, null)::grantsTitle);
  }

  @Override
  public boolean hasGrantedTitle(HttpCall call, String name) {
    Login login = verifier.findFormerLogin(call.findRequestHeader(ServiceRequests.LOGIN_HEADER));
    return login != null && login.grantsTitle(name);
  }

  @Override
  public Entitlement authorizeDescriptor(HttpCall call, Token viewer)
      throws HttpError, InterruptedException {
    Login login = verifyLogin(call, viewer);
    if (!ownsCredential(login.subject(), viewer)) {
      throw new HttpError(401, "the credential is not of the login token's subject; get a new one");
    }
    return new Entitlement(viewer.peerId(), login::grantsTitle);
  }

  private Login verifyLogin(HttpCall call, @Nullable Token credential)
      throws HttpError, InterruptedException {
    Login login =
        verifier.verifyToken(
            call.findRequestHeader(ServiceRequests.LOGIN_HEADER),
            subject ->
                credential != null
                    && !credential.isExpired(clock.instant().getEpochSecond())
                    && ownsCredential(subject, credential));
    if (revokedSubjects.get().containsSubject(login.subject())) {
      throw AccessPolicy.rejectRevokedUser();
    }
    return login;
  }

  private boolean ownsCredential(String subject, Token credential) {
    return ViewerIds.getSubjectKey(credential.peerId())
        == revokedSubjects.get().selectSubjectKey(subject);
  }
}
