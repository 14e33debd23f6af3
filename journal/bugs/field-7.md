# field-7: an unresolvable seed blocks a restart

Status: open

Found by a model testing installation. Seeds were resolved once, while the file was loaded. Now only the own name must resolve, and the others are tried every 5 s (`MembershipFaultTest`).

The fix is written but unconfirmed: no test was seen to fail without it.

The reproduction on real processes passed in its one run with the fix.
