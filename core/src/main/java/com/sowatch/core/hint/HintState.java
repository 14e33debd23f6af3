package com.sowatch.core.hint;

import com.sowatch.core.member.Member;

/** What a leader knows about hints to one member. None of it is logged. */
public final class HintState {
  /** When the member's next exchange is due; {@link Member#NEVER} if it is to get no hint. */
  long dueMs = Member.NEVER;

  /** The member's entry in a swarm's {@link UpgradeCandidates}, unless that names another. */
  int candidateIndex;
}
