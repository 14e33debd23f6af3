# catalogue-2: `publish` exited with 0 and registered nothing

Status: fixed

Found by a model testing publishing and the title lifecycle. With its first tracker cut off, publishing a deleted or replaced title again printed "Published", and had no effect in 2 of 2 cases.

**Cause.** The publisher skipped the registration if one tracker's copy had a matching entry.

**Fix.** The lookup needs a confirmed copy ([control-7](control-7.md)). If no tracker has one, a single title's stale entry only supplies defaults, and the registration must succeed. With an operator's credential every title is registered again ([writes-5](writes-5.md)). A server's credential gets 403 for that, which is accepted only after a confirmed lookup.

**Wrong turn.** Failing at once without a quorum was safe, but a publish could no longer be staged during an election or a recovery.

**Cost.** Copying a registered title to another server needs the control group.

**Test.** `PublisherTest.staleEntryDoesNotCountAsARegistration` fails if a matching entry is trusted. Its reproduction held in 3 of 3 runs.
