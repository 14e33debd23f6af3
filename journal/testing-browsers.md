# Testing the browser package

A model that wrote none of `web/` tested it as a user: headless Chromium 156 with its timer throttling on, real `cluster up` processes on loopback, and four busy cores.
Titles had 400 s at 500 kbit/s, in pieces of 250 kB. Each page recorded its events and the hash of every segment that hls.js received, and those were compared with the published files. Each case ran once.

## Finds

| Find | Without its trigger | Fix | Test |
|---|---|---|---|
| After `publish --replace`, a page that joined again (evicted storage, a freeze) opened the title by name. The player got 12 segments of the new encode under the old playlist | A page that did not join again stayed exact | Later sessions ask for the first one's title id, and compare its digest | `stays with a replaced title…` |
| At `new_peer_ids_per_hour` the account service answered 429 before it looked at the title. A page whose token did not grant the title then played from `url` | 403 below the limit | 403 and 410 precede the 429. Never bypassing a 429 was rejected: it would stop entitled users without storage | `LoginTest` |
| A server's 410 was forgotten with the session. With the gateways and the account service down, a sleep made the page play a withdrawn title from `url` | No bypass before the sleep | The viewer keeps every refusal until the next grant | `does not bypass a server's refusal…` |
| `hls.destroy()` followed by `new Sowatch` alternated between two peer ids and caches, since the Web Lock was not yet released | Reloads kept the id | The next open waits for the release | `keeps its peer id when the page replaces the player` |
| The type declarations failed in a project without `skipLibCheck`: they imported the unpublished `sowatch-agent` | - | Shaka's types have their own file | `npm run check-types` |

## Covered without a find

| Area | Cases and results |
|---|---|
| First use | `demo --web` exited 0 with 36% from peers. On the page of `cluster up`, a second window got 66% from the first. The README's code played in an empty project, through Vite and from a script tag |
| Hash | Every segment was exact. A corrupt origin stalled the player without a bypass, and it resumed after the repair. An AES-128 title with non-ASCII file names played |
| Slots | A hidden source with one slot and three viewers never ran two uploads |
| Maps | Four versions, with a killed tracker, then all three, and four reloads: no list had a lower version |
| Silence | A frozen tab was last listed 1 s and 6 s after the freeze, in two runs |
| Live source | No list was empty. Pages played and seeked with a tracker, a gateway and a server killed together, and without any tracker, gateway or account service. Without servers, a page with `url` used it, and the others resumed afterwards |
| Access | Withdrawal, deletion and revocation stopped playing and paused pages within 6 s of the command's end, and pages without WebRTC within 27 s. With the account service down, trackers stopped both. Missing, invalid, expired and non-granting tokens made no request to the origin. An origin's 403 was not bypassed; its 500 was |
| Fallback | A hung account service or server cost 3.6 s at the start. Nothing was stored while a page bypassed Sowatch, and it returned by itself |
| Tabs and storage | Six tabs, a full quota, the back-forward cache |
| `policy peers off` | No peer transfer for 36 s, with six seeks; peers returned after `on` |

The first use was repeated in 0.4.0: `demo --web` exited 0 with 32% from peers, and the README's code played in an empty project, through Vite and from a script tag, with the second page fetching from the first.

## Limits that were seen

- A deleted title's name answers 404, so a new page with `url` plays it from there. Delete it from the CDN too.
- A page that starts while the account service is down plays from `url` whatever its token grants, until the service returns.
- A page that reaches only a server stops fetching at its 410, but its state stays `active` and its cache still plays until the pass expires.

## Not covered

- The durability of a browser's acknowledged holdings: its events show no acknowledgement. Slots were checked as uploads, not as leases.
- A corrupt cache, a corrupt peer, missing storage, Firefox and Shaka: only by the package's own tests and the demo.
- NAT, TLS, IPv6, signed origin URLs, the expiry of a pass, overload, and tabs hidden for over 5 minutes.
