package com.sowatch.tracker.control;

import com.sowatch.admin.PolicyUpdate;
import com.sowatch.admin.PolicyWrite;
import com.sowatch.protocol.auth.DocumentSigner;
import java.util.List;

/** Signs the policy's writes with the catalogue's {@code signer}, for one cluster id. */
public record PolicySigner(DocumentSigner signer, String clusterId) {
  public PolicyUpdate signPage(PolicyUpdate page) {
    return new PolicyUpdate(
        page.writes().stream().map(this::signWrite).toList(),
        page.position(),
        page.isSnapshot(),
        page.isLast());
  }

  PolicyWrite signWrite(PolicyWrite write) {
    return write.withSignature(signer.signText(formatWrite(write)));
  }

  boolean isAuthentic(PolicyWrite write) {
    return signer.isAuthentic(formatWrite(write), write.signature());
  }

  /** A new active key changes every position, so followers download new signatures. */
  String formatPosition(String entryId) {
    return entryId + "." + signer.signText("policy position " + clusterId);
  }

  /** Followers store signatures, so this form must never change. */
  private String formatWrite(PolicyWrite write) {
    return "policy write "
        + List.of(
            write.version(),
            write.foundingTimeMs(),
            write.firstFoundingTimeMs(),
            write.value(),
            clusterId.length(),
            clusterId,
            write.subject());
  }
}
