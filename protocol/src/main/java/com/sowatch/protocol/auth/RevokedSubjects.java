package com.sowatch.protocol.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sowatch.protocol.ViewerIds;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** The subjects that an operator has revoked, and so their {@link ViewerIds}. Immutable. */
public final class RevokedSubjects {
  public static final RevokedSubjects NONE = new RevokedSubjects(List.of());

  private final Set<String> subjects;
  private final long[] sortedKeys;

  public RevokedSubjects(Collection<String> subjects) {
    this.subjects = Set.copyOf(subjects);
    Map<Long, Long> countsByKey =
        this.subjects.stream()
            .collect(Collectors.groupingBy(each -> hashSubject(each, 0), Collectors.counting()));
    sortedKeys =
        this.subjects.stream()
            .flatMapToLong(each -> {
              // Another revocation may have moved the subject to its second key.
              long key = hashSubject(each, 0);
              return countsByKey.getOrDefault(key, 0L) > 1
                  ? LongStream.of(key, hashSubject(each, 1))
                  : LongStream.of(key);
            })
            .sorted()
            .toArray();
  }

  public boolean containsSubject(String subject) {
    return subjects.contains(subject);
  }

  /** May also match a subject with the same hash, which {@link #selectSubjectKey} then moves. */
  public boolean containsPeer(long peerId) {
    return sortedKeys.length > 0
        && Arrays.binarySearch(sortedKeys, ViewerIds.getSubjectKey(peerId)) >= 0;
  }

  /** Returns the subject key for the ids of {@code subject}: its first hash that is not revoked. */
  public long selectSubjectKey(String subject) {
    for (int salt = 0; ; salt++) {
      long key = hashSubject(subject, salt);
      if (!containsPeer(key)) {
        return key;
      }
    }
  }

  /** It uses no secret, since ids outlast every key of the ring. */
  private static long hashSubject(String subject, int salt) {
    byte[] hash = Hmac.deriveKey(("sowatch/1 subject " + salt).getBytes(UTF_8), subject);
    return ViewerIds.getSubjectKey(
        ViewerIds.MIN_SUBJECT_ID | ByteBuffer.wrap(hash).getLong() >>> 2);
  }
}
