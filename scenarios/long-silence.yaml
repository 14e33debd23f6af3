# Half of the peers and servers are silent for just under the 5 minutes that their holdings must outlast.
extends: fault-base.yaml
name: long-silence
duration: 330s
catalogue:
  classes:
    standard: {pieces: {min: 300, max: 400}}
viewers:
  sessions: {mean_watch_time: 40m}
timeline:
  - {at: 10s, event: pause_viewers, select: {share: 0.5}, duration: 294s}
  - {at: 10s, event: pause_servers, select: {share: 0.5}, duration: 294s}
  # The shards of this tracker must keep the holdings across a failover too.
  - {at: 15s, event: kill_tracker, tracker: busiest}
