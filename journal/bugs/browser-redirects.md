# browser-redirects: a page follows an origin's redirect to any host

Status: open

The SDK contacts only a title's hosts, and no private address that the operator has not named. A page followed every redirect. A model found it by reading the documents.

**Cause.** `fetch` follows redirects by itself, and with `redirect: "manual"` it hides their target.

| Option | Outcome |
|---|---|
| Check `response.url` | Rejected: the forbidden host has been contacted by then |
| `redirect: "error"` | Rejected: it breaks `--allow-host`, and redirects within the origin |
| Repeat a redirected request from a hidden frame whose Content Security Policy lists the title's hosts | Chosen. The browser checks every hop before it connects, and refuses `https` to `http`. Origins that do not redirect are asked as before; the others cost one more request in each session |

**What remains.** The rule on private addresses. An allowed host that resolves to a private address is contacted. No browser API gives a script a name's address. Chromium's `targetAddressSpace: "public"` blocked such a request, also after a redirect, but it failed every request through an HTTP proxy on the same machine too, and a script cannot tell the two failures apart. Firefox ignored the option. The page reads its answer only if CORS allows that, and uses only bytes that match the manifest.
A policy cannot name an IPv6 address or a host with an underscore, so an origin with such a host can neither redirect a page nor be its target.

**Tests.** "may redirect only to the title's hosts" in `web/test/origins.test.js`, in Chromium and Firefox. The test after it shows what remains, and fails once that is fixed.
