# untrusted-account-certificate: after every documented step, no page uses Sowatch

Status: fixed

Found by a model following the manual. Pages got `ERR_CERT_AUTHORITY_INVALID` and played from the CDN. Copying a trusted certificate over the files broke Prometheus's scrape.

**Cause.** The account service had a self-signed certificate for its address, and no step replaced it. Nor did a page of the manual show how a browser passes its login token, which the shipped configuration requires.

**Fix.** The steps for browsers set the service's `tls` and leave `health_tls`. They also name each restart.

**Test.** `operations/manual_gives_pages_that_use_peers` takes its commands, its distribution of secrets and its edits from the manual, and applies the unit's user and read-only mounts. It does not run systemd itself.
