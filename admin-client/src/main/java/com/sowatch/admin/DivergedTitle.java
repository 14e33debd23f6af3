package com.sowatch.admin;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A name with writes that followers have and the trackers lack.
 *
 * @param followerIds the first followers that reported them
 * @param changes how each record differs from the trackers'
 * @param conflicts why an import adopts only the withdrawals; empty if it adopts everything
 * @param commands each repeats a write that an import leaves out, except a deletion or an undo, or
 *     stores the manifest of an adopted title with origins
 * @param enforcingCommand if the trackers offer a title that these followers have withdrawn or
 *     deleted, the command that stops it on all others before a decision
 */
public record DivergedTitle(
    String name,
    List<String> followerIds,
    List<String> changes,
    List<String> conflicts,
    List<String> commands,
    @Nullable String enforcingCommand) {}
