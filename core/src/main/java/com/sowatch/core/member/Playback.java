package com.sowatch.core.member;

import org.jspecify.annotations.Nullable;

/** Where a viewer is in its title, as its cadence shows, and whom it fetches early for. */
public final class Playback {
  /** When piece 0 had its turn, had playback never been interrupted. Earlier is further ahead. */
  public long originMs = Member.NEVER;

  /** When the viewer last had to fetch from outside its ISP. */
  public long shortageMs = Member.NEVER;

  /** The viewer further ahead for which this one fetches its own later pieces. */
  public @Nullable Member relayTarget;

  /** Until then, another viewer does so for this one. */
  public long relayedUntilMs = Member.NEVER;
}
