# promtool test rules cut-off.test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 30s
tests:
  # A tracker that is cut off from the others is still scraped, and knows of no fault.
  - name: every fault at once, beside a tracker that is cut off
    interval: 1m
    input_series:
      - {series: 'up{job="sowatch-tracker", instance="a"}', values: 1x180}
      - {series: 'up{job="sowatch-tracker", instance="b"}', values: 0x180}
      - {series: 'up{job="sowatch-tracker", instance="cut-off"}', values: 1x180}
      - {series: 'up{job="sowatch-account"}', values: 0x180}
      - {series: 'up{job="sowatch-web-gateway"}', values: 0x180}
      - {series: 'sowatch_tracker_control_is_current{instance="a"}', values: 1x180}
      - {series: 'sowatch_tracker_control_is_current{instance="cut-off"}', values: 0x180}
      - {series: 'sowatch_tracker_ready{instance="a"}', values: 1x180}
      - {series: 'sowatch_tracker_ready{instance="cut-off"}', values: 0x180}
      - {series: 'sowatch_tracker_initialized{instance="a"}', values: 1x180}
      - {series: 'sowatch_tracker_initialized{instance="cut-off"}', values: 1x180}
      - {series: 'sowatch_tracker_other_founding_nodes{instance="a"}', values: 1x180}
      - {series: 'sowatch_tracker_other_founding_nodes{instance="cut-off"}', values: 0x180}
      - {series: 'sowatch_tracker_diverged_copies{instance="a"}', values: 1x180}
      - {series: 'sowatch_tracker_diverged_copies{instance="cut-off"}', values: 0x180}
      - {series: 'sowatch_tracker_last_backup_timestamp_seconds{instance="a"}', values: -9000x180}
      - {series: 'sowatch_tracker_last_backup_timestamp_seconds{instance="cut-off"}', values: -9000x180}
      - {series: 'sowatch_tracker_groups{instance="a"}', values: 3x180}
      - {series: 'sowatch_tracker_groups{instance="cut-off"}', values: 2x180}
      - {series: 'sowatch_tracker_group_is_leader{instance="a", group="control"}', values: 1x180}
      - {series: 'sowatch_tracker_group_is_leader{instance="cut-off", group="control"}', values: 0x180}
      - {series: 'sowatch_tracker_group_is_leader{instance="a", group="shard-0"}', values: 0x180}
      - {series: 'sowatch_tracker_group_is_leader{instance="cut-off", group="shard-0"}', values: 0x180}
      - {series: 'sowatch_tracker_group_term{instance="a", group="control"}', values: 0+1x180}
      - {series: 'sowatch_tracker_group_term{instance="cut-off", group="control"}', values: 1x180}
      - {series: 'sowatch_tracker_diverged_titles{instance="a"}', values: 1x180}
      - {series: 'sowatch_tracker_diverged_titles{instance="cut-off"}', values: 0x180}
      - {series: 'sowatch_tracker_unconfirmed_followers{instance="a"}', values: 1x180}
      - {series: 'sowatch_tracker_unconfirmed_followers{instance="cut-off"}', values: 0x180}
      - {series: 'sowatch_tracker_pieces_total{instance="a"}', values: 0+6000x180}
      - {series: 'sowatch_tracker_pieces_total{instance="cut-off"}', values: 0x180}
      - {series: 'sowatch_tracker_late_pieces_total{instance="a"}', values: 0+6x180}
      - {series: 'sowatch_tracker_late_pieces_total{instance="cut-off"}', values: 0x180}
      - {series: 'sowatch_tracker_delivered_bytes_total{instance="a", source="peer"}', values: 0+600x176 105600x3}
      - {series: 'sowatch_tracker_delivered_bytes_total{instance="cut-off", source="peer"}', values: 0x180}
      - {series: 'sowatch_tracker_delivered_bytes_total{instance="a", source="server"}', values: 0x176 600+600x3}
      - {series: 'sowatch_tracker_delivered_bytes_total{instance="cut-off", source="server"}', values: 0x180}
      - {series: 'sowatch_tracker_exchanges_total{instance="a"}', values: 0+6000x180}
      - {series: 'sowatch_tracker_exchanges_total{instance="cut-off"}', values: 0x180}
      - {series: 'sowatch_tracker_lists_total{instance="a"}', values: 0+6000x180}
      - {series: 'sowatch_tracker_lists_total{instance="cut-off"}', values: 0x180}
      - {series: 'sowatch_tracker_refusals_total{instance="a", reason="overloaded"}', values: 0+60x180}
      - {series: 'sowatch_tracker_refusals_total{instance="cut-off", reason="overloaded"}', values: 0x180}
      - {series: 'sowatch_tracker_refusals_total{instance="a", reason="no_source"}', values: 0+60x180}
      - {series: 'sowatch_tracker_refusals_total{instance="cut-off", reason="no_source"}', values: 0x180}
      - {series: 'sowatch_tracker_dropped_datagrams_total{instance="a", cause="saturated"}', values: 0+600x180}
      - {series: 'sowatch_tracker_dropped_datagrams_total{instance="cut-off", cause="saturated"}', values: 0x180}
      - {series: 'sowatch_tracker_reply_duration_seconds_bucket{instance="a", le="0.05"}', values: 0x180}
      - {series: 'sowatch_tracker_reply_duration_seconds_bucket{instance="cut-off", le="0.05"}', values: 0x180}
      - {series: 'sowatch_tracker_reply_duration_seconds_bucket{instance="a", le="0.1"}', values: 0+60x180}
      - {series: 'sowatch_tracker_reply_duration_seconds_bucket{instance="cut-off", le="0.1"}', values: 0x180}
      - {series: 'sowatch_tracker_reply_duration_seconds_bucket{instance="a", le="+Inf"}', values: 0+60x180}
      - {series: 'sowatch_tracker_reply_duration_seconds_bucket{instance="cut-off", le="+Inf"}', values: 0x180}
      - {series: 'sowatch_tracker_map_version{instance="a"}', values: 2x180}
      - {series: 'sowatch_tracker_map_version{instance="cut-off"}', values: 1x180}
      - {series: 'sowatch_tracker_unserved_titles{instance="a"}', values: 1x180}
      - {series: 'sowatch_tracker_unserved_titles{instance="cut-off"}', values: 0x180}
      - {series: 'sowatch_tracker_servers{instance="a", state="down"}', values: 1x180}
      - {series: 'sowatch_tracker_servers{instance="cut-off", state="down"}', values: 0x180}
      - {series: 'sowatch_tracker_server_slots{instance="a"}', values: 100x180}
      - {series: 'sowatch_tracker_server_slots{instance="cut-off"}', values: 5x180}
      - {series: 'sowatch_tracker_server_leases{instance="a"}', values: 100x180}
      - {series: 'sowatch_tracker_server_leases{instance="cut-off"}', values: 0x180}
      - {series: 'sowatch_tracker_origin_faults{instance="a"}', values: 1x180}
      - {series: 'sowatch_tracker_origin_faults{instance="cut-off"}', values: 0x180}
      - {series: 'sowatch_tracker_missing_manifests{instance="a"}', values: 1x180}
      - {series: 'sowatch_tracker_missing_manifests{instance="cut-off"}', values: 0x180}
      - {series: 'sowatch_tracker_certificate_expiry_timestamp_seconds{instance="a"}', values: 9e4x180}
      - {series: 'sowatch_tracker_certificate_expiry_timestamp_seconds{instance="cut-off"}', values: 9e6x180}
      - {series: 'sowatch_server_damaged_titles', values: 1x180}
      - {series: 'sowatch_server_failed_titles', values: 1x180}
      - {series: 'sowatch_server_credential_expiry_timestamp_seconds', values: 9e4x180}
      - {series: 'sowatch_account_requests_total{status="503"}', values: 0+60x180}
      - {series: 'sowatch_account_trackers_reachable', values: 0x180}
      - {series: 'sowatch_web_gateway_connections', values: 1x180}
      - {series: 'sowatch_web_gateway_max_connections', values: 100x180}
      - {series: 'sowatch_web_gateway_trackers_reachable', values: 0x180}
      - {series: 'sowatch_web_gateway_credential_expiry_timestamp_seconds', values: 9e4x180}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3h
        exp_samples:
          - {labels: '{alertname="SowatchTrackerDown"}', value: 1}
          - {labels: '{alertname="SowatchTrackerNotReady"}', value: 1}
          - {labels: '{alertname="SowatchOtherFounding"}', value: 1}
          - {labels: '{alertname="SowatchDivergedCopy"}', value: 1}
          - {labels: '{alertname="SowatchBackupIsOld"}', value: 1}
          - {labels: '{alertname="SowatchGroupHasNoLeader"}', value: 1}
          - {labels: '{alertname="SowatchGroupHasNoReplica"}', value: 1}
          - {labels: '{alertname="SowatchCatalogueDiverged"}', value: 1}
          - {labels: '{alertname="SowatchWithdrawalUnconfirmed"}', value: 1}
          - {labels: '{alertname="SowatchFrequentElections"}', value: 1}
          - {labels: '{alertname="SowatchLatePieces"}', value: 1}
          - {labels: '{alertname="SowatchServerShareRising"}', value: 1}
          - {labels: '{alertname="SowatchOverloaded"}', value: 1}
          - {labels: '{alertname="SowatchNoSource"}', value: 1}
          - {labels: '{alertname="SowatchDroppedDatagrams"}', value: 1}
          - {labels: '{alertname="SowatchSlowReplies"}', value: 1}
          - {labels: '{alertname="SowatchMapVersionsDiffer"}', value: 1}
          - {labels: '{alertname="SowatchTitleHasNoServer"}', value: 1}
          - {labels: '{alertname="SowatchOriginFaulty"}', value: 1}
          - {labels: '{alertname="SowatchManifestsMissing"}', value: 1}
          - {labels: '{alertname="SowatchServersDown"}', value: 1}
          - {labels: '{alertname="SowatchServersNearlyFull"}', value: 1}
          - {labels: '{alertname="SowatchDamagedTitles"}', value: 1}
          - {labels: '{alertname="SowatchFailedTitles"}', value: 1}
          - {labels: '{alertname="SowatchServerCredentialExpiring"}', value: 1}
          - {labels: '{alertname="SowatchAllAccountServicesDown"}', value: 1}
          - {labels: '{alertname="SowatchAccountErrors"}', value: 1}
          - {labels: '{alertname="SowatchAccountReachesNoTracker"}', value: 1}
          - {labels: '{alertname="SowatchAllWebGatewaysDown"}', value: 1}
          - {labels: '{alertname="SowatchWebGatewaysNearlyFull"}', value: 1}
          - {labels: '{alertname="SowatchWebGatewayReachesNoTracker"}', value: 1}
          - {labels: '{alertname="SowatchWebGatewayCredentialExpiring"}', value: 1}
          - {labels: '{alertname="SowatchCertificateExpiring"}', value: 1}
          - {labels: '{alertname="SowatchCertificateAboutToExpire"}', value: 1}
  - name: no fault but a tracker that is cut off, and has an earlier state
    interval: 1m
    input_series:
      - {series: 'up{job="sowatch-tracker"}', values: 1x20}
      - {series: 'sowatch_tracker_control_is_current{instance="a"}', values: 1x20}
      - {series: 'sowatch_tracker_control_is_current{instance="cut-off"}', values: 0x20}
      - {series: 'sowatch_tracker_ready{instance="a"}', values: 1x20}
      - {series: 'sowatch_tracker_ready{instance="cut-off"}', values: 0x20}
      - {series: 'sowatch_tracker_group_is_leader{instance="a", group="control"}', values: 1x20}
      - {series: 'sowatch_tracker_group_is_leader{instance="cut-off", group="control"}', values: 0x20}
      - {series: 'sowatch_tracker_unserved_titles{instance="a"}', values: 0x20}
      - {series: 'sowatch_tracker_unserved_titles{instance="cut-off"}', values: 1x20}
      - {series: 'sowatch_tracker_servers{instance="a", state="down"}', values: 0x20}
      - {series: 'sowatch_tracker_servers{instance="cut-off", state="down"}', values: 1x20}
      - {series: 'sowatch_tracker_last_backup_timestamp_seconds{instance="a"}', values: 9000x20}
      - {series: 'sowatch_tracker_last_backup_timestamp_seconds{instance="cut-off"}', values: 0x20}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="SowatchTrackerNotReady"}', value: 1}
  - name: servers that are down while every tracker is cut off
    interval: 1m
    input_series:
      - {series: 'up{job="sowatch-tracker"}', values: 1x20}
      - {series: 'sowatch_tracker_control_is_current{instance="a"}', values: 0x20}
      - {series: 'sowatch_tracker_unserved_titles{instance="a"}', values: 1x20}
      - {series: 'sowatch_tracker_servers{instance="a", state="down"}', values: 1x20}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="SowatchTitleHasNoServer"}', value: 1}
          - {labels: '{alertname="SowatchServersDown"}', value: 1}
  - name: empty trackers, and one with data that is cut off from them and from Prometheus
    interval: 1m
    input_series:
      - {series: 'up{job="sowatch-tracker", instance="a"}', values: 1x20}
      - {series: 'up{job="sowatch-tracker", instance="cut-off"}', values: 0x20}
      - {series: 'sowatch_tracker_initialized{instance="a"}', values: 0x20}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="SowatchNotInitialized"}', value: 1}
          - {labels: '{alertname="SowatchTrackerDown"}', value: 1}
  - name: a tracker that is cut off from Prometheus, while the others are down
    interval: 1m
    input_series:
      - {series: 'up{job="sowatch-tracker", instance="a"}', values: 0x20}
      - {series: 'up{job="sowatch-tracker", instance="cut-off"}', values: 0x20}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="SowatchAllTrackersDown"}', value: 1}
          - {labels: '{alertname="SowatchTrackerDown"}', value: 1}
