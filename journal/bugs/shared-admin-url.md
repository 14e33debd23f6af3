# shared-admin-url: one disk counts twice toward a map's majority

Status: fixed

**Found** by a model reading the membership code. It was shown with map services over HTTP in one process, not on separate trackers: two disks confirmed a version for four members.

**Cause.** A candidate went to each member's admin URL. A replacement at a dead member's address answered for both ids, even if it was the sender.

**Fix.** `CandidateSender` sends once to each URL other than its own. The majority is still that of all ids.

**Rejected.** A majority of the distinct URLs: trackers that are wrongly given one URL would each commit alone.

**Cost.** Until the dead id is removed, it counts as down, as it does at any other address.

**Test.** `SharedAddressTest` fails without the fix.
