# guards-3: the certificate renewal fails

Status: open

Found by a model testing credentials. The runbook appended to a trust file that was also the certificate chain. It now sets a separate `admin.trust_file` first. It has no test.

The fix is written but unconfirmed: no test was seen to fail without it.
