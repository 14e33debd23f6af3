package com.sowatch.protocol.wire;

import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.protocol.auth.RejectionCause;
import org.jspecify.annotations.Nullable;

/** An exchange whose sender has proved its credential and has a role that may send it. */
public final class AuthorizedExchange implements AuthenticRequest {
  private final Credential credential;
  private final @Nullable AccessPass accessPass;
  private final Exchange exchange;

  private AuthorizedExchange(
      Credential credential, @Nullable AccessPass accessPass, Exchange exchange) {
    this.credential = credential;
    this.accessPass = accessPass;
    this.exchange = exchange;
  }

  /** Checks the role of {@code credential}, which the caller has verified. */
  public static AuthorizedExchange authorize(
      Credential credential, @Nullable AccessPass accessPass, Exchange exchange)
      throws RejectedException {
    Role role = credential.token().role();
    if (role != Role.VIEWER && role != Role.SERVER) {
      throw new RejectedException(
          RejectionCause.WRONG_ROLE, "the role " + role + " sends no exchanges");
    }
    if (role == Role.SERVER && exchange.demand() != null) {
      throw new RejectedException(RejectionCause.WRONG_ROLE, "a server sends no demand");
    }
    return new AuthorizedExchange(credential, accessPass, exchange);
  }

  public Credential getCredential() {
    return credential;
  }

  /** Returns the pass that the sender presented, unverified. */
  public @Nullable AccessPass getAccessPass() {
    return accessPass;
  }

  public Exchange getExchange() {
    return exchange;
  }
}
