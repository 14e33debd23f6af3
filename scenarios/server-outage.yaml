# The clusters inside the largest ISP fail without notice for 2 minutes.
extends: steady.yaml
name: server-outage
timeline:
  - {at: 60s, event: server_outage, select: {isps: [0]}, duration: 2m}
