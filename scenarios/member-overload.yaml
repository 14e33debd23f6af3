# From the start of scoring, admitted viewers alone send three times the trackers' packet limit.
extends: packet-limit.yaml
name: member-overload
duration: 3m
trackers: {count: 3, shards: 3, packet_limit: 0.333}
servers: {classes: {standard: {clusters: 60}}}
timeline: []
