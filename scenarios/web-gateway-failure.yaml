# Half of the browsers reach no tracker for as long as a surviving gateway's handshakes take.
# They return at once, so the run misses the gate's send rate. See journal/bugs/browser-return.md.
extends: homes-browsers.yaml
name: web-gateway-failure
network:
  reachability: {browser_share: 1}
timeline:
  - {at: 60s, event: partition_viewers, select: {share: 0.5}, duration: 30s, from: [trackers]}
