# diverged-manifests: `diverged-ID` lacks the manifests of titles on origins

Status: fixed

Found by two models reading the code. The runbook calls that directory a backup, but it had only the table and the maps, and the tracker deleted the manifests of the lost titles after a day.

**Fix.** It gets hard links to the manifests, as it does to the maps.

**Cost.** The disk space of those manifests is freed only with the directory.

**Test.** `MembershipFaultTest`, which restores from such a directory.
