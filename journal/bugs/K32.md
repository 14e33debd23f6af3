# K32: a copy loses its file lock, and republishing hides a withdrawal

Status: fixed

Both were noted, and left, when the title lifecycle was built.

**The lock.** `TitleCopier` locked the partial file, and sealing opened that again. POSIX releases a process's locks on a file when any of its descriptors closes, so a second server in the same directory could write to a file that was being renamed. `CopyLock` locks a file of its own, checks afterwards that the previous holder has not deleted it, and keeps servers in one process from opening it twice. Servers of an earlier release do not see that lock, so upgrade those that share a directory together. `TitleCopierTest.secondServerLeavesARunningCopyAlone` reads `/proc/locks`, and fails without the fix.

**The message.** `publish` reported success for a withdrawn name, which then did not play. It now says that the title stays withdrawn, and how to undo that. `TitleLifecycleTest.publishingSaysThatATitleStaysWithdrawn` fails without the fix.
