# guards-3: the runbook's certificate renewal stops every tracker

Status: fixed

**Found** by a model testing credentials. "Append the new certificate to every trust file" kept 3 of 3 trackers from starting. Without that step, trackers with the old and the new pair distrusted each other.

**Cause.** By default a tracker's trust file is its `certificate_file`, which TLS loads as one chain.

**Fix.** The procedure was wrong, and now begins by giving each tracker a separate `admin.trust_file`. No product code changed. Ignoring appended certificates in the chain would not be enough:
replacing the pair also drops the old certificate, which the tracker must trust until the others have restarted.

**Test.** `CertificateTest.renewedTrackerTrustsBothCertificates`: a tracker with the new pair reaches one with the old pair with the added key, and not without. `runningServerAndCommandsFollowTheRenewal` follows the steps with one tracker, a server and the commands. The reproduction, which follows the new steps up to the first replaced pair, passes (1 run).
