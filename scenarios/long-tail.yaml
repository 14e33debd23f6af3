# Flatter popularity; viewers watch three titles in a row and keep their cache.
extends: steady.yaml
name: long-tail
catalogue: {zipf: 0.8}
viewers:
  sessions: {titles: 3}
