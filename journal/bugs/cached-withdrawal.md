# cached-withdrawal: a browser keeps a 410 after `--undo`

Status: fixed

After an undo, a page stopped at its first renewal, or never started, while the account service answered 200. A model testing the browser package found it.

**Cause.** Chromium stores a 410 without an expiry, and the descriptor's URL never changes.

**Fix.** The package asks for descriptors, manifests, block hashes and signatures with `cache: "no-store"`, which also ignores what an earlier version has stored. Chromium then repeats the preflight for each descriptor.

**Tests.** `web/test/access.test.js`, `system-tests/browser/undone_withdrawal_stays_cached.py`, `system-tests/browser/refused_page_never_starts.py`.
