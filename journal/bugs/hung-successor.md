# hung-successor: one hung file keeps all replaced titles of a server from expiring

Status: fixed

A lead from reading the fix of [decayed-successor](decayed-successor.md), reproduced in a test with a named pipe.

**Cause.** `SuccessorVerifier` hashed in the thread that sends the confirmations.

**Fix.** It hashes on another thread, and goes on without a file that has yielded no piece for 4 s. That file is not read again until its hashing has ended.

**Cost.** One thread for each hung successor.

**Test.** `HungFileTest.hungSuccessorDelaysNoOtherConfirmation` fails without the timeout.
