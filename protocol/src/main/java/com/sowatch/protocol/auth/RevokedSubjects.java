package com.sowatch.protocol.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sowatch.protocol.TitleState;
import com.sowatch.protocol.ViewerIds;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/**
 * The {@link ViewerIds} of the subjects that an operator has revoked. A subject has two keys, and
 * uses the second while another subject's revocation covers the first. Its ids outlast that
 * revocation, so its own covers both. Immutable.
 */
public final class RevokedSubjects {
  public static final RevokedSubjects NONE = new RevokedSubjects(List.of());

  private final long[] sortedKeys;

  public RevokedSubjects(Collection<String> subjects) {
    this(
        subjects.stream()
            .flatMap(each -> listStateIds(each).stream())
            .mapToInt(id -> id)
            .toArray());
  }

  private RevokedSubjects(int[] stateIds) {
    sortedKeys =
        Arrays.stream(stateIds).mapToLong(id -> ViewerIds.createSubjectKey(~id)).sorted().toArray();
  }

  public static RevokedSubjects fromStateIds(Collection<Integer> stateIds) {
    return new RevokedSubjects(stateIds.stream().mapToInt(id -> id).toArray());
  }

  /** Returns the negative ids under which a {@link TitleState} carries the subject's two keys. */
  public static List<Integer> listStateIds(String subject) {
    return List.of(~hashSubject(subject, 0), ~hashSubject(subject, 1));
  }

  public boolean containsSubject(String subject) {
    return sortedKeys.length > 0 && containsPeer(selectSubjectKey(subject));
  }

  /** May also match a subject with the same hash, which {@link #selectSubjectKey} then moves. */
  public boolean containsPeer(long peerId) {
    return sortedKeys.length > 0
        && Arrays.binarySearch(sortedKeys, ViewerIds.getSubjectKey(peerId)) >= 0;
  }

  /** Returns the subject key for the ids of {@code subject}. */
  public long selectSubjectKey(String subject) {
    long firstKey = ViewerIds.createSubjectKey(hashSubject(subject, 0));
    return containsPeer(firstKey) ? ViewerIds.createSubjectKey(hashSubject(subject, 1)) : firstKey;
  }

  /** It uses no secret, since ids outlast every key of the ring. */
  private static int hashSubject(String subject, int salt) {
    byte[] hash = Hmac.deriveKey(("sowatch/1 subject " + salt).getBytes(UTF_8), subject);
    return ByteBuffer.wrap(hash).getInt() >>> (Integer.SIZE - ViewerIds.SUBJECT_HASH_BITS);
  }
}
