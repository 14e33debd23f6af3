package com.sowatch.source.http;

import com.sowatch.protocol.TitleState;
import com.sowatch.protocol.auth.RevokedSubjects;
import java.util.List;

/**
 * What a server knows of revocations and their undos, for an account service without trackers.
 *
 * @param version the sequence of the latest write that it knows
 * @param states by the ids of {@link RevokedSubjects#listStateIds}
 */
public record SubjectStates(long version, List<TitleState> states) {
  public static final SubjectStates NONE = new SubjectStates(0, List.of());
}
