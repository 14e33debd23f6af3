# homes-sample in which half of the viewers are browsers. Sim mode only.
extends: homes-sample.yaml
name: homes-browsers
network:
  reachability: {browser_share: 0.5}
