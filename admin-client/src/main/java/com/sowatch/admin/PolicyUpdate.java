package com.sowatch.admin;

import java.util.List;

/**
 * One page of the subjects' latest writes after a follower's position.
 *
 * @param position of a copy that has applied this page; empty before the first write
 * @param isSnapshot whether the page starts at the first write, since the follower's position is
 *     empty, of another history or of another key
 */
public record PolicyUpdate(
    List<PolicyWrite> writes, String position, boolean isSnapshot, boolean isLast) {
  public static final String PATH = "/v1/policy/writes";
}
