# restore-9: `restore` refused a table that was copied during an append

Status: fixed

Found by a model testing backup and restore. About 0.06% of copies taken during registrations ended inside a member, and were refused as damaged.

**Cause.** The reader did not tell an incomplete last member from damage.

**Fix.** `GzipMembers` reports an end inside any member but the first as the end of the file.

**Wrong guess.** "The decoder ran out of input" does not mean truncation. The bit-flip test of [control-3](control-3.md) twice found a flip that made it run past the last trailer, so a restore would have dropped that append silently. Such a member now counts as damaged if a later header follows, or the file ends as a trailer does, in two zero bytes. A truncated copy that happens to end so is refused, and can be taken again.

**Test.** `TableFileTest.copyTakenDuringAnAppendIsABackup` tries every length, and fails with the earlier reader. Its reproduction held in 3 of 3 runs.
