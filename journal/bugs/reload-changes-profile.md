# reload-changes-profile: reloading a second tab changes its peer id and cache

Status: fixed

It happened once the first tab had been closed. A model testing the browser package found it.

**Cause.** A page took the first free profile.

**Fix.** `sessionStorage` keeps the index of the tab's profile, which is tried first. The layout of IndexedDB is unchanged.

**Tests.** `web/test/storage.test.js`, `system-tests/browser/reload_takes_other_profile.py`.
