package com.sowatch.admin;

/** Asks whether a viewer's credential that account keys do not cover is authentic. */
public record ViewerVerification(String credential) {
  public ViewerVerification {
    if (credential == null) {
      throw new IllegalArgumentException("credential is required");
    }
  }

  @Override
  public String toString() {
    return "ViewerVerification[redacted]";
  }
}
