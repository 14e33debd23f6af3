# promtool test rules alerts.test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 15s
tests:
  - name: all trackers down
    interval: 1m
    input_series:
      - {series: 'up{job="sowatch-tracker", instance="a"}', values: 1x4 0x10}
      - {series: 'up{job="sowatch-tracker", instance="b"}', values: 1x9 0x5}
    alert_rule_test:
      - {eval_time: 9m, alertname: SowatchAllTrackersDown}
      - eval_time: 11m
        alertname: SowatchAllTrackersDown
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: No tracker answers. Every viewer is falling back to servers.}
  - name: a divergence, and a withdrawal that stays unconfirmed but not one that takes a poll
    interval: 1m
    input_series:
      - {series: 'sowatch_tracker_diverged_titles{instance="a"}', values: 0x2 3x7}
      - {series: 'sowatch_tracker_unconfirmed_followers{instance="a"}', values: 0 9 0 0 0 1x5}
      - {series: 'sowatch_tracker_unconfirmed_followers{instance="cut-off"}', values: 0x10}
    alert_rule_test:
      - {eval_time: 2m, alertname: SowatchCatalogueDiverged}
      - eval_time: 3m
        alertname: SowatchCatalogueDiverged
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: 'Titles with writes that the trackers lack: 3. Run `sowatch catalogue diff`.'}
      - {eval_time: 1m45s, alertname: SowatchWithdrawalUnconfirmed}
      - eval_time: 8m
        alertname: SowatchWithdrawalUnconfirmed
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: 'Followers that may still deliver a withdrawn title or serve a revoked user: 1. `sowatch status` names them.'}
  - name: a shard without a leader, and then without any replica
    interval: 1m
    input_series:
      - {series: 'sowatch_tracker_groups{instance="c"}', values: 2x15}
      - {series: 'sowatch_tracker_group_is_leader{instance="c", group="control"}', values: 1x15}
      - {series: 'sowatch_tracker_group_is_leader{instance="a", group="shard-0"}', values: 1x4 stale}
      - {series: 'sowatch_tracker_group_is_leader{instance="b", group="shard-0"}', values: 0x9 stale}
    alert_rule_test:
      - {eval_time: 4m, alertname: SowatchGroupHasNoLeader}
      - eval_time: 6m
        alertname: SowatchGroupHasNoLeader
        exp_alerts:
          - exp_labels: {severity: critical, group: shard-0}
            exp_annotations: {summary: shard-0 has lost its quorum.}
      - {eval_time: 9m, alertname: SowatchGroupHasNoReplica}
      - eval_time: 11m
        alertname: SowatchGroupHasNoReplica
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: 'Groups without a running replica: 1.'}
  - name: all servers of a title down, but not one new leader that has yet to hear from them
    interval: 1m
    input_series:
      - {series: 'sowatch_tracker_unserved_titles{instance="a"}', values: 0 900 900 0 0 1x5}
      - {series: 'sowatch_tracker_unserved_titles{instance="b"}', values: 0x4 1x5}
    alert_rule_test:
      - {eval_time: 2m30s, alertname: SowatchTitleHasNoServer}
      - eval_time: 6m
        alertname: SowatchTitleHasNoServer
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: 'Titles without a live server: 1. `sowatch status` names them.'}
  - name: a faulty origin that one tracker has heard of, and manifests that stay missing
    interval: 1m
    input_series:
      - {series: 'sowatch_tracker_origin_faults{instance="a"}', values: 0 2x11}
      - {series: 'sowatch_tracker_origin_faults{instance="b"}', values: 0x12}
      - {series: 'sowatch_tracker_missing_manifests{instance="a"}', values: 900x3 0x9}
      - {series: 'sowatch_tracker_missing_manifests{instance="b"}', values: 3x12}
    alert_rule_test:
      - eval_time: 3m
        alertname: SowatchOriginFaulty
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: 'Faulty origins of titles: 2. `sowatch status` names them and the cause.'}
      - eval_time: 11m
        alertname: SowatchManifestsMissing
        exp_alerts:
          - exp_labels: {severity: warning, instance: b}
            exp_annotations: {summary: 'Manifests that b lacks: 3. Remove no other tracker.'}
  - name: a sudden rise of the server share from 20% to 60%, but not twice the audience
    interval: 1m
    input_series:
      - {series: 'sowatch_tracker_delivered_bytes_total{source="peer"}', values: 0+8e9x20 176e9+16e9x19 488e9+8e9x10}
      - {series: 'sowatch_tracker_delivered_bytes_total{source="server"}', values: 0+2e9x20 44e9+4e9x30}
      - {series: 'sowatch_tracker_delivered_bytes_total{source="direct"}', values: 0x40 8e9+8e9x10}
    alert_rule_test:
      - {eval_time: 25m, alertname: SowatchServerShareRising}
      - eval_time: 43m
        alertname: SowatchServerShareRising
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: The server share has risen by 40% of all bytes. Peers are not being used.}
  - name: an expiring certificate
    interval: 1m
    input_series:
      - {series: 'sowatch_tracker_certificate_expiry_timestamp_seconds{instance="a", listener="admin"}', values: 9e6x2}
      - {series: 'sowatch_account_certificate_expiry_timestamp_seconds{instance="b", listener="public"}', values: 9e5x2}
    alert_rule_test:
      - {eval_time: 1m, alertname: SowatchCertificateAboutToExpire}
      - eval_time: 1m
        alertname: SowatchCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning, instance: b, listener: public}
            exp_annotations: {summary: The public certificate of b expires within 30 days.}
  - name: hourly backups that stop after the third, beside an empty tracker
    interval: 1m
    input_series:
      - {series: 'sowatch_tracker_last_backup_timestamp_seconds{instance="a"}', values: 0x64 3900x59 7500x59 11100x300}
      - {series: 'sowatch_tracker_last_backup_timestamp_seconds{instance="b"}', values: 0x480}
    alert_rule_test:
      - {eval_time: 6h, alertname: SowatchBackupIsOld}
      - eval_time: 6h10m
        alertname: SowatchBackupIsOld
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: Backups have stopped. The policy and the maps have no other copy outside the trackers.}
  - name: web gateways that fill up, and one without replies
    interval: 1m
    input_series:
      - {series: 'sowatch_web_gateway_max_connections{instance="a"}', values: 100x20}
      - {series: 'sowatch_web_gateway_max_connections{instance="b"}', values: 100x20}
      - {series: 'sowatch_web_gateway_connections{instance="a"}', values: 50x9 60x10}
      - {series: 'sowatch_web_gateway_connections{instance="b"}', values: 50x20}
      - {series: 'sowatch_web_gateway_datagrams_total{instance="a", outcome="to_tracker"}', values: 0+600x20}
      - {series: 'sowatch_web_gateway_datagrams_total{instance="a", outcome="to_browser"}', values: 0+600x9 5400x10}
    alert_rule_test:
      - {eval_time: 9m, alertname: SowatchWebGatewaysNearlyFull}
      - {eval_time: 9m, alertname: SowatchWebGatewayReachesNoTracker}
      - eval_time: 16m
        alertname: SowatchWebGatewaysNearlyFull
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: The other web gateways could not take the browsers of one that fails.}
      - eval_time: 16m
        alertname: SowatchWebGatewayReachesNoTracker
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, outcome: to_browser}
            exp_annotations: {summary: The trackers do not answer a.}
