# table-fetch-timeout: a tracker on a slow link never gets the control table

Status: fixed

Found by a model testing storage. At 1.5 Mbit/s, a tracker with a new disk had received 25 MB of a 3 MB table after 150 s, and was still empty.

**Cause.** Each page had 2.5 s, but a page holds whole revisions, such as 500 registrations. After a timeout the fetch started again, behind the responses that still filled the link.

**Fix.** Pages have 10 minutes. The transport already closes a connection that is silent for 4 s, which detects a stalled transfer. Only the long poll of a tracker that has a copy keeps 2.5 s; if it times out, the next fetch has the long timeout.

**Cost.** Other fetches from a paused tracker fail after 4 s instead of 2.5 s. A broken connection still restarts the transfer.

**Test.** `control/slow_link_never_fetches_table`, in which the tracker is ready after 26 s and 3.3 MB.
