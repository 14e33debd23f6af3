package com.sowatch.admin;

import java.util.regex.Pattern;

/**
 * One revocation of a login's subject.
 *
 * @param id random, so that trackers can tell a revocation that was undone from one that they lost
 * @param signature a tracker's MAC, with which a follower can return it
 */
public record Revocation(String id, String subject, String signature) {
  /** OpenID Connect limits {@code sub} to 255 characters. */
  private static final Pattern SUBJECT = Pattern.compile("[^\\p{Cc}\\p{Cs}]{1,255}");

  public Revocation {
    if (id == null || signature == null) {
      throw new IllegalArgumentException("id and signature are required");
    }
    checkSubject(subject);
  }

  public static void checkSubject(String subject) {
    if (subject == null || !SUBJECT.matcher(subject).matches()) {
      throw new IllegalArgumentException("subject must have 1 to 255 printable characters");
    }
  }
}
