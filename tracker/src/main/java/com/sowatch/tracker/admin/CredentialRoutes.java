package com.sowatch.tracker.admin;

import com.sowatch.admin.ViewerVerification;
import com.sowatch.http.Access;
import com.sowatch.http.HttpService;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.RejectedException;
import java.time.Instant;
import java.util.function.Supplier;

/**
 * Verifies viewers' credentials under the cluster secret, such as stored ones of release 0.1, for
 * the account service. That secret also issues operators' credentials, so it stays here.
 */
public final class CredentialRoutes {
  private CredentialRoutes() {}

  public static void addRoutes(HttpService http, Supplier<KeyRing> keyRing) {
    Routes.addJsonRoute(
        http,
        "POST",
        "/v1/viewer-verifications",
        Access.ACCOUNT,
        call -> {
          String text = call.readJson(ViewerVerification.class).credential();
          try {
            return keyRing.get().verifyCredential(text, Instant.EPOCH).token().role()
                == Role.VIEWER;
          } catch (RejectedException _) {
            return false;
          }
        });
  }
}
