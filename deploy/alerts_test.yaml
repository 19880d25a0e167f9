# Run with: promtool test rules deploy/alerts_test.yaml
# Each test has 20 minutes of normal operation, without the alert, and then 30 minutes of the fault.
rule_files: [alerts.yaml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'gridpact_stride_slots{job="gridpact",instance="a"}', values: 1x20 2x29}
    alert_rule_test:
      - {alertname: GridpactStride, eval_time: 20m}
      - alertname: GridpactStride
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: warning, job: gridpact}
            exp_annotations: {summary: "Slots are refused, because the links, disks or hosts cannot carry four a second. gridpact status gives the reason."}
  - interval: 1m
    input_series:
      - {series: 'gridpact_slot{job="gridpact",instance="a"}', values: 0+240x50}
      - {series: 'gridpact_newest_decided_slot{job="gridpact",instance="a"}', values: 0+240x20 4800x29}
    alert_rule_test:
      - {alertname: GridpactNoDecisions, eval_time: 20m}
      - alertname: GridpactNoDecisions
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: critical, job: gridpact}
            exp_annotations: {summary: "No controller has decided a slot for 2 s. Outputs are held and invalid."}
      - alertname: GridpactNoDecisions
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: critical, job: gridpact}
            exp_annotations: {summary: "No controller has decided a slot for 2 s. Outputs are held and invalid."}
  - interval: 1m
    input_series:
      - {series: 'gridpact_slot{job="gridpact",instance="a"}', values: 11+240x50}
      - {series: 'gridpact_newest_decided_slot{job="gridpact",instance="a"}', values: 0+240x50}
      - {series: 'gridpact_output_valid{job="gridpact",instance="a"}', values: 1x50}
    alert_rule_test:
      - {alertname: GridpactNoDecisions, eval_time: 20m}
  - interval: 1m
    input_series:
      - {series: 'gridpact_unlisted_controllers{job="gridpact",instance="a"}', values: 30x20 31x29}
      - {series: 'gridpact_max_faults{job="gridpact",instance="a"}', values: 30x50}
    alert_rule_test:
      - {alertname: GridpactFaultLimitExceeded, eval_time: 20m}
      - alertname: GridpactFaultLimitExceeded
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: critical, job: gridpact}
            exp_annotations: {summary: "More controllers are unlisted than max_faults. Slots can be late or refused."}
  - interval: 1m
    input_series:
      - {series: 'gridpact_events_total{job="gridpact",instance="a",type="decided"}', values: 0+239x20 4780x29}
      - {series: 'gridpact_events_total{job="gridpact",instance="a",type="refused"}', values: 0+1x20 260+240x29}
    alert_rule_test:
      - {alertname: GridpactNoProposals, eval_time: 20m}
      - alertname: GridpactNoProposals
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: warning, job: gridpact}
            exp_annotations: {summary: "Every slot is refused, because proposals of too few sites reach the coordinators. gridpact status shows what keeps the output."}
  - interval: 1m
    input_series:
      - {series: 'gridpact_events_total{job="gridpact",instance="a",type="decided"}', values: 0x10 8x39}
      - {series: 'gridpact_events_total{job="gridpact",instance="a",type="refused"}', values: 0+240x50}
    alert_rule_test:
      - {alertname: GridpactNoProposals, eval_time: 5m}
      - {alertname: GridpactNoProposals, eval_time: 50m}
  - interval: 1m
    input_series:
      - {series: 'gridpact_decision_latency_seconds_bucket{job="gridpact",instance="a",le="0.15"}', values: 0+240x20 5039+239x29}
      - {series: 'gridpact_decision_latency_seconds_count{job="gridpact",instance="a"}', values: 0+240x50}
    alert_rule_test:
      - {alertname: GridpactLateDecisions, eval_time: 20m}
      - alertname: GridpactLateDecisions
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: warning, job: gridpact}
            exp_annotations: {summary: "More than 0.1% of the controllers' decisions take longer than 150 ms."}
  - interval: 1m
    input_series:
      - {series: 'up{job="gridpact",instance="a"}', values: 1x20 0x29}
    alert_rule_test:
      - {alertname: GridpactControllerDown, eval_time: 20m}
      - alertname: GridpactControllerDown
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: warning, job: gridpact, instance: a}
            exp_annotations: {summary: "a does not answer scrapes."}
  - interval: 1m
    input_series:
      - {series: 'gridpact_live{job="gridpact",instance="a"}', values: 1x20 0x29}
    alert_rule_test:
      - {alertname: GridpactControllerFenced, eval_time: 20m}
      - alertname: GridpactControllerFenced
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: warning, job: gridpact, instance: a}
            exp_annotations: {summary: "a is fenced. gridpact status gives the reason."}
  - interval: 1m
    input_series:
      - {series: 'gridpact_voting_problem{job="gridpact",instance="a"}', values: 0x20 1x29}
    alert_rule_test:
      - {alertname: GridpactControllerNotVoting, eval_time: 20m}
      - alertname: GridpactControllerNotVoting
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: warning, job: gridpact, instance: a}
            exp_annotations: {summary: "a does not vote or cannot use its disk. gridpact status gives the reason."}
  - interval: 1m
    input_series:
      - {series: 'gridpact_output_valid{job="gridpact",instance="a"}', values: 1x20 0x29}
      - {series: 'gridpact_live{job="gridpact",instance="a"}', values: 1x50}
    alert_rule_test:
      - {alertname: GridpactOutputInvalid, eval_time: 20m}
      - alertname: GridpactOutputInvalid
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: warning, job: gridpact, instance: a}
            exp_annotations: {summary: "a is live, but its output is mostly invalid."}
  - interval: 1m
    input_series:
      - {series: 'gridpact_dropped_datagrams_total{job="gridpact",instance="a",reason="forged"}', values: 1x20 5+4x29}
    alert_rule_test:
      - {alertname: GridpactForgedDatagrams, eval_time: 20m}
      - alertname: GridpactForgedDatagrams
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: warning, job: gridpact, instance: a, reason: forged}
            exp_annotations: {summary: "a receives datagrams with another key or configuration."}
  - interval: 1m
    input_series:
      - {series: 'gridpact_throttled_datagrams_total{job="gridpact",instance="a"}', values: 0+10x20 800+600x29}
    alert_rule_test:
      - {alertname: GridpactLinkBudgetExhausted, eval_time: 20m}
      - alertname: GridpactLinkBudgetExhausted
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: warning, job: gridpact, instance: a}
            exp_annotations: {summary: "a withholds datagrams to stay within link.budget_per_slot."}
  - interval: 1m
    input_series:
      - {series: 'up{job="gridpact",instance="a"}', values: 0x50}
      - {series: 'up{job="gridpact",instance="b"}', values: 1x20 0x29}
    alert_rule_test:
      - {alertname: GridpactAllControllersDown, eval_time: 20m}
      - alertname: GridpactAllControllersDown
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: critical, job: gridpact}
            exp_annotations: {summary: "No controller answers scrapes, so no other alert can fire."}
  - interval: 1m
    input_series:
      - {series: 'up{job="gridpact",instance="a"}', values: 1x20}
    alert_rule_test:
      - alertname: GridpactAllControllersDown
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: critical, job: gridpact}
            exp_annotations: {summary: "No controller answers scrapes, so no other alert can fire."}
  - interval: 1m
    input_series:
      - {series: 'gridpact_armed{job="gridpact",instance="a"}', values: 0x50}
      - {series: 'gridpact_armed{job="gridpact",instance="b"}', values: 1x20 0x29}
      - {series: 'gridpact_armed{job="gridpact",instance="c"}', values: 1x50}
    alert_rule_test:
      - {alertname: GridpactClusterDisarmed, eval_time: 20m}
      - alertname: GridpactClusterDisarmed
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: critical, job: gridpact}
            exp_annotations: {summary: "Half or more of the controllers cannot apply a new setpoint. gridpact status gives the reason. If too many sites are missing, gridpact config mass-loss continue acts without them."}
  - interval: 1m
    input_series:
      - {series: 'gridpact_conflicting_decisions_total{job="gridpact",instance="a"}', values: 0x20 1x2 0x26}
    alert_rule_test:
      - {alertname: GridpactConflictingDecision, eval_time: 20m}
      - alertname: GridpactConflictingDecision
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: critical, job: gridpact}
            exp_annotations: {summary: "One slot has two outcomes. Keep the data directories and the logs as evidence."}
  - interval: 1m
    input_series:
      - {series: 'gridpact_host_problem{job="gridpact",instance="a",kind="duplicate_id"}', values: 0x20 1x29}
    alert_rule_test:
      - {alertname: GridpactDuplicateID, eval_time: 20m}
      - alertname: GridpactDuplicateID
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: critical, job: gridpact}
            exp_annotations: {summary: "Two processes send with one controller id. gridpact status gives their addresses."}
  - interval: 1m
    input_series:
      - {series: 'gridpact_tls_certificate_expiry_timestamp_seconds{job="gridpact",instance="a"}', values: 1211400x50}
      - {series: 'gridpact_goose_sending{job="gridpact",instance="a"}', values: 1x20 0x29}
    alert_rule_test:
      - {alertname: GridpactCertificateExpiring, eval_time: 20m}
      - {alertname: GridpactGooseNotSending, eval_time: 20m}
      - alertname: GridpactGooseNotSending
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: critical, job: gridpact, instance: a}
            exp_annotations: {summary: "a cannot send on --goose-interface, so its relays get no commands. Its log has the cause."}
      - alertname: GridpactCertificateExpiring
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: critical, job: gridpact, instance: a}
            exp_annotations: {summary: "The API certificate of a expires within 14 days. Clients then cannot propose."}
  - interval: 1m
    input_series:
      - {series: 'gridpact_api_reload_failed{job="gridpact",instance="a"}', values: 0x20 1x29}
    alert_rule_test:
      - {alertname: GridpactReloadFailed, eval_time: 20m}
      - alertname: GridpactReloadFailed
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: warning, job: gridpact, instance: a}
            exp_annotations: {summary: "a has an unusable certificate, CRL or token file, and would not start again."}
  - interval: 1m
    input_series:
      - {series: 'gridpact_api_reload_failed{job="gridpact",instance="a"}', values: 0x50}
      - {series: 'gridpact_iec104_reload_failed{job="gridpact",instance="a"}', values: 0x20 1x29}
      - {series: 'gridpact_iec104_certificate_expiry_timestamp_seconds{job="gridpact",instance="a",file="ca"}', values: 1211400x50}
      - {series: 'gridpact_fieldbus_listening{job="gridpact",instance="a",interface="modbus"}', values: 1x20 0x29}
    alert_rule_test:
      - {alertname: GridpactReloadFailed, eval_time: 20m}
      - {alertname: GridpactCertificateExpiring, eval_time: 20m}
      - {alertname: GridpactFieldbusNotListening, eval_time: 20m}
      - alertname: GridpactReloadFailed
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: warning, job: gridpact, instance: a}
            exp_annotations: {summary: "a has an unusable certificate, CRL or token file, and would not start again."}
      - alertname: GridpactCertificateExpiring
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: critical, job: gridpact, instance: a, file: ca}
            exp_annotations: {summary: "A certificate in --iec104-tls-ca of a expires within 14 days. Masters then cannot connect."}
      - alertname: GridpactFieldbusNotListening
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: warning, job: gridpact, instance: a, interface: modbus}
            exp_annotations: {summary: "a cannot bind the address in --modbus-listen. Its log has the cause."}
  - interval: 1m
    input_series:
      - {series: 'gridpact_dnp3_reload_failed{job="gridpact",instance="a"}', values: 1x50}
      - {series: 'gridpact_dnp3_certificate_expiry_timestamp_seconds{job="gridpact",instance="a",file="cert"}', values: 1211400x50}
      - {series: 'gridpact_goose_sending{job="gridpact",instance="a"}', values: 1x20 0x29}
    alert_rule_test:
      - {alertname: GridpactCertificateExpiring, eval_time: 20m}
      - {alertname: GridpactGooseNotSending, eval_time: 20m}
      - alertname: GridpactGooseNotSending
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: critical, job: gridpact, instance: a}
            exp_annotations: {summary: "a cannot send on --goose-interface, so its relays get no commands. Its log has the cause."}
      - alertname: GridpactReloadFailed
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: warning, job: gridpact, instance: a}
            exp_annotations: {summary: "a has an unusable certificate, CRL or token file, and would not start again."}
      - alertname: GridpactCertificateExpiring
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: critical, job: gridpact, instance: a, interface: dnp3, file: cert}
            exp_annotations: {summary: "A certificate in --dnp3-tls-cert of a expires within 14 days. Masters then cannot connect."}
  - interval: 1m
    input_series:
      - {series: 'gridpact_host_problem{job="gridpact",instance="a",kind="clock_rate"}', values: 0x20 1x29}
    alert_rule_test:
      - {alertname: GridpactHostProblem, eval_time: 20m}
      - alertname: GridpactHostProblem
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: warning, job: gridpact, instance: a, kind: clock_rate}
            exp_annotations: {summary: "a has the host problem clock_rate. gridpact status gives the remedy."}
  - interval: 1m
    input_series:
      - {series: 'gridpact_output_watts{job="gridpact",instance="a"}', values: 0x20 90000000x29}
    alert_rule_test:
      - {alertname: GridpactLoadShed, eval_time: 20m}
      - alertname: GridpactLoadShed
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: critical, job: gridpact}
            exp_annotations: {summary: "Load is being shed: the output is 90MW."}
  - interval: 1m
    input_series:
      - {series: 'gridpact_output_watts{job="gridpact",instance="a"}', values: 0x50}
      - {series: 'gridpact_output_total_watts{job="gridpact",instance="a"}', values: 0x20 40000000x29}
      - {series: 'gridpact_group_missing_watts{job="gridpact",instance="a",group="North"}', values: 0x20 10000000x29}
    alert_rule_test:
      - {alertname: GridpactGroupLoadMissing, eval_time: 20m}
      - alertname: GridpactGroupLoadMissing
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: critical, job: gridpact, group: North}
            exp_annotations: {summary: "Group North may shed 10MW less than its level."}
      - alertname: GridpactLoadShed
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: critical, job: gridpact}
            exp_annotations: {summary: "Load is being shed: the output is 40MW."}
  - interval: 1m
    input_series:
      - {series: 'gridpact_request_unserved_seconds{job="gridpact",instance="a"}', values: 0x19 2 30+60x29}
    alert_rule_test:
      - {alertname: GridpactRequestNotServed, eval_time: 20m}
      - alertname: GridpactRequestNotServed
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: critical, job: gridpact, instance: a}
            exp_annotations: {summary: "a asks for more than the output. It lacks confirmation, or the cluster cannot act."}
  - interval: 1m
    input_series:
      - {series: 'gridpact_untaken_watts{job="gridpact",instance="a"}', values: 0x20 7000000x29}
      - {series: 'gridpact_unconfirmed_watts{job="gridpact",instance="a"}', values: 0x20 10000000x29}
      - {series: 'gridpact_shortfall_watts{job="gridpact",instance="a"}', values: 0x20 580000000x29}
      - {series: 'gridpact_stranded_watts{job="gridpact",instance="a"}', values: 0x20 13000000x29}
      - {series: 'gridpact_live{job="gridpact",instance="a"}', values: 1x90}
      - {series: 'gridpact_untaken_watts{job="gridpact",instance="fenced"}', values: 1x90}
      - {series: 'gridpact_unconfirmed_watts{job="gridpact",instance="fenced"}', values: 1x90}
      - {series: 'gridpact_shortfall_watts{job="gridpact",instance="fenced"}', values: 1x90}
      - {series: 'gridpact_stranded_watts{job="gridpact",instance="fenced"}', values: 1x90}
      - {series: 'gridpact_live{job="gridpact",instance="fenced"}', values: 0x90}
    alert_rule_test:
      - {alertname: GridpactSharesNotTaken, eval_time: 20m}
      - {alertname: GridpactShortfall, eval_time: 20m}
      - {alertname: GridpactLoadStillShed, eval_time: 20m}
      - alertname: GridpactSharesNotTaken
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: critical, job: gridpact}
            exp_annotations: {summary: "Absent sites may not shed 17MW of the output. No other site takes their shares."}
      - alertname: GridpactShortfall
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: critical, job: gridpact}
            exp_annotations: {summary: "The output exceeds the total sheddable load by 580MW."}
      - alertname: GridpactLoadStillShed
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: critical, job: gridpact}
            exp_annotations: {summary: "Absent sites may still shed 13MW that the output has restored. gridpact status names them."}
  - interval: 1m
    input_series:
      - {series: 'gridpact_absent_site_hold_watts{job="gridpact",instance="a"}', values: 0x20 150000000x29}
      - {series: 'gridpact_live{job="gridpact",instance="a"}', values: 1x90}
      - {series: 'gridpact_absent_site_hold_watts{job="gridpact",instance="fenced"}', values: 1x90}
      - {series: 'gridpact_live{job="gridpact",instance="fenced"}', values: 0x90}
    alert_rule_test:
      - {alertname: GridpactHoldOfAbsentSite, eval_time: 21m}
      - alertname: GridpactHoldOfAbsentSite
        eval_time: 22m
        exp_alerts:
          - exp_labels: {severity: warning, job: gridpact}
            exp_annotations: {summary: "A site that is down or cut off holds the output up. gridpact status names it."}
  - interval: 1m
    input_series:
      - {series: 'gridpact_absent_groups{job="gridpact",instance="a"}', values: 0x20 1x29}
      - {series: 'gridpact_live{job="gridpact",instance="a"}', values: 1x90}
      - {series: 'gridpact_absent_groups{job="gridpact",instance="fenced"}', values: 1x90}
      - {series: 'gridpact_live{job="gridpact",instance="fenced"}', values: 0x90}
    alert_rule_test:
      - {alertname: GridpactRestorationPrevented, eval_time: 21m}
      - alertname: GridpactRestorationPrevented
        eval_time: 22m
        exp_alerts:
          - exp_labels: {severity: warning, job: gridpact}
            exp_annotations: {summary: "The bound of an absent or restarted site keeps load shed. gridpact status names it, and release --absent ends it."}
  - interval: 1m
    input_series:
      - {series: 'gridpact_blocked_controllers{job="gridpact",instance="a"}', values: 0x20 1x70}
      - {series: 'gridpact_live{job="gridpact",instance="a"}', values: 1x90}
      - {series: 'gridpact_blocked_controllers{job="gridpact",instance="fenced"}', values: 1x90}
      - {series: 'gridpact_live{job="gridpact",instance="fenced"}', values: 0x90}
    alert_rule_test:
      - {alertname: GridpactBlockLeftOn, eval_time: 80m}
      - alertname: GridpactBlockLeftOn
        eval_time: 81m
        exp_alerts:
          - exp_labels: {severity: warning, job: gridpact}
            exp_annotations: {summary: "A site's proposals have been blocked for an hour. gridpact status names it."}
  - interval: 1m
    input_series:
      - {series: 'gridpact_shadow_mode{job="gridpact",instance="a"}', values: 0x20 1x70}
    alert_rule_test:
      - {alertname: GridpactShadowModeLeftOn, eval_time: 80m}
      - alertname: GridpactShadowModeLeftOn
        eval_time: 81m
        exp_alerts:
          - exp_labels: {severity: warning, job: gridpact}
            exp_annotations: {summary: "Shadow mode has been on for an hour. Equipment sees 0 kW, so no load would be shed."}
  # A restart of all others makes the cluster forget that controller a is off for maintenance.
  - interval: 1m
    input_series:
      - {series: 'gridpact_maintenance{job="gridpact",instance="a"}', values: 1x9 stale}
      - {series: 'gridpact_live{job="gridpact",instance="b"}', values: 1x530}
      - {series: 'gridpact_maintenance{job="gridpact",instance="b"}', values: 0x530}
      - {series: 'gridpact_maintenance_controllers{job="gridpact",instance="b"}', values: 1x20 0x509}
      - {series: 'up{job="gridpact",instance="a"}', values: 1x9 0x520}
    alert_rule_test:
      - alertname: GridpactMaintenanceLeftOn
        eval_time: 520m
        exp_alerts:
          - exp_labels: {severity: warning, job: gridpact}
            exp_annotations: {summary: "Sites have been in maintenance for 8 hours, with invalid outputs. gridpact status names them."}
  # Controller a enters maintenance and is switched off. Only the duration raises an alert.
  - interval: 1m
    input_series:
      - {series: 'up{job="gridpact",instance="a"}', values: 1x30 0x500}
      - {series: 'gridpact_live{job="gridpact",instance="a"}', values: 1x20 0x9 stale}
      - {series: 'gridpact_maintenance{job="gridpact",instance="a"}', values: 0x20 1x9 stale}
      - {series: 'gridpact_live{job="gridpact",instance="b"}', values: 1x530}
      - {series: 'gridpact_maintenance{job="gridpact",instance="b"}', values: 0x530}
      - {series: 'gridpact_maintenance_controllers{job="gridpact",instance="b"}', values: 0x20 1x509}
    alert_rule_test:
      - {alertname: GridpactControllerFenced, eval_time: 29m}
      - {alertname: GridpactControllerDown, eval_time: 50m}
      - {alertname: GridpactMaintenanceLeftOn, eval_time: 50m}
      - alertname: GridpactMaintenanceLeftOn
        eval_time: 520m
        exp_alerts:
          - exp_labels: {severity: warning, job: gridpact}
            exp_annotations: {summary: "Sites have been in maintenance for 8 hours, with invalid outputs. gridpact status names them."}
  - interval: 1m
    input_series:
      - {series: 'gridpact_link_projected_month_bytes{instance="a"}', values: 1300000000x90}
      - {series: 'gridpact_link_metered{instance="a"}', values: 1x90}
      - {series: 'gridpact_link_projected_month_bytes{instance="b"}', values: 900000000x90}
      - {series: 'gridpact_link_metered{instance="b"}', values: 1x90}
      - {series: 'gridpact_link_projected_month_bytes{instance="c"}', values: 9000000000x90}
      - {series: 'gridpact_link_metered{instance="c"}', values: 0x90}
    alert_rule_test:
      - {alertname: GridpactDataPlanWillBeExceeded, eval_time: 50m}
      - alertname: GridpactDataPlanWillBeExceeded
        eval_time: 70m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a will use 1.3GB on its metered link this month."}
  - interval: 1m
    input_series:
      - {series: 'gridpact_feeders_shortfall_watts{job="gridpact",instance="a"}', values: 0x20 8000000x29}
      - {series: 'gridpact_feeders_stranded_watts{job="gridpact",instance="a"}', values: 0x20 8000000x29}
      - {series: 'gridpact_feeders_unverified_watts{job="gridpact",instance="a"}', values: 0x20 8000000x29}
      - {series: 'gridpact_feeders_inoperable_sites{job="gridpact",instance="a"}', values: 0x20 3x29}
      - {series: 'gridpact_feeders_age_seconds{job="gridpact",instance="a"}', values: 0x20 30x29}
      - {series: 'gridpact_feeders_failed{job="gridpact",instance="a"}', values: 0x20 2x29}
      - {series: 'gridpact_feeders_rotation_blocked{job="gridpact",instance="a"}', values: 0x20 1x29}
      - {series: 'gridpact_feeders_load_implausible{job="gridpact",instance="a"}', values: 0x20 1x29}
      - {series: 'gridpact_live{job="gridpact",instance="a"}', values: 1x90}
    alert_rule_test:
      - {alertname: GridpactFeederShortfall, eval_time: 21m}
      - alertname: GridpactFeederShortfall
        eval_time: 27m
        exp_alerts:
          - exp_labels: {severity: critical, job: gridpact}
            exp_annotations:
              summary: "Confirmed breakers shed 8MW less than the output."
      - {alertname: GridpactFeedersStranded, eval_time: 21m}
      - alertname: GridpactFeedersStranded
        eval_time: 27m
        exp_alerts:
          - exp_labels: {severity: critical, job: gridpact}
            exp_annotations:
              summary: "8MW may be off without an order or a confirmation. gridpact fleet --feeders names the sites."
      - {alertname: GridpactFeedersUnverified, eval_time: 21m}
      - alertname: GridpactFeedersUnverified
        eval_time: 27m
        exp_alerts:
          - exp_labels: {severity: warning, job: gridpact}
            exp_annotations:
              summary: "Breakers with 8MW of the shed load have no current report."
      - {alertname: GridpactSitesInoperable, eval_time: 21m}
      - alertname: GridpactSitesInoperable
        eval_time: 27m
        exp_alerts:
          - exp_labels: {severity: warning, job: gridpact}
            exp_annotations:
              summary: "3 live sites would move no breaker. gridpact order 1 --test names them."
      - {alertname: GridpactFeederTotalsStale, eval_time: 19m}
      - alertname: GridpactFeederTotalsStale
        eval_time: 27m
        exp_alerts:
          - exp_labels: {severity: warning, job: gridpact}
            exp_annotations:
              summary: "No slot has had the reports of all listed sites for over 10 s, so failed breakers are not replaced."
      - {alertname: GridpactBreakersFailed, eval_time: 21m}
      - alertname: GridpactBreakersFailed
        eval_time: 27m
        exp_alerts:
          - exp_labels: {severity: warning, job: gridpact}
            exp_annotations:
              summary: "2 selected breakers have not opened. gridpact fleet --feeders shows them as unconfirmed."
      - {alertname: GridpactRotationBlocked, eval_time: 21m}
      - alertname: GridpactRotationBlocked
        eval_time: 27m
        exp_alerts:
          - exp_labels: {severity: warning, job: gridpact}
            exp_annotations:
              summary: "Unconfirmed breakers have stopped the rotation."
      - {alertname: GridpactFeederLoadImplausible, eval_time: 21m}
      - alertname: GridpactFeederLoadImplausible
        eval_time: 27m
        exp_alerts:
          - exp_labels: {severity: warning, job: gridpact}
            exp_annotations:
              summary: "The feeders' meters show less than 40% or more than 150% of their nominal load."
  # N980: each scrape sees a step of the rotation. After 20 minutes, a further 8 MW are stranded.
  - interval: 1m
    input_series:
      - {series: 'gridpact_feeders_stranded_watts{job="gridpact",instance="a"}', values: 1000000x20 9000000x29}
      - {series: 'gridpact_feeders_closing_watts{job="gridpact",instance="a"}', values: 1000000x50}
      - {series: 'gridpact_live{job="gridpact",instance="a"}', values: 1x50}
    alert_rule_test:
      - {alertname: GridpactFeedersStranded, eval_time: 20m}
      - alertname: GridpactFeedersStranded
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: critical, job: gridpact}
            exp_annotations: {summary: "8MW may be off without an order or a confirmation. gridpact fleet --feeders names the sites."}
  # N985: with a feeder table, the output of fenced controller b counts only while no controller is live.
  - interval: 1m
    input_series:
      - {series: 'gridpact_output_watts{job="gridpact",instance="a"}', values: 0x50}
      - {series: 'gridpact_feeders_shed_watts{job="gridpact",instance="a"}', values: 0x50}
      - {series: 'gridpact_live{job="gridpact",instance="a"}', values: 1x20 0x29}
      - {series: 'gridpact_output_watts{job="gridpact",instance="b"}', values: 5000000x50}
      - {series: 'gridpact_feeders_shed_watts{job="gridpact",instance="b"}', values: 5000000x50}
      - {series: 'gridpact_live{job="gridpact",instance="b"}', values: 0x50}
    alert_rule_test:
      - {alertname: GridpactLoadShed, eval_time: 20m}
      - alertname: GridpactLoadShed
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: critical, job: gridpact}
            exp_annotations: {summary: "Load is being shed: the output is 5MW."}
  # Without a feeder table, fenced controller b keeps its share shed.
  - interval: 1m
    input_series:
      - {series: 'gridpact_output_watts{job="gridpact",instance="a"}', values: 0x50}
      - {series: 'gridpact_live{job="gridpact",instance="a"}', values: 1x50}
      - {series: 'gridpact_output_watts{job="gridpact",instance="b"}', values: 5000000x50}
      - {series: 'gridpact_live{job="gridpact",instance="b"}', values: 0x50}
    alert_rule_test:
      - alertname: GridpactLoadShed
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: critical, job: gridpact}
            exp_annotations: {summary: "Load is being shed: the output is 5MW."}
  # N982: both controllers end their maintenance at 21 minutes. Only the output of b stays invalid.
  - interval: 1m
    input_series:
      - {series: 'gridpact_live{job="gridpact",instance="a"}', values: 0x20 1x29}
      - {series: 'gridpact_output_valid{job="gridpact",instance="a"}', values: 0x20 1x29}
      - {series: 'gridpact_live{job="gridpact",instance="b"}', values: 0x20 1x29}
      - {series: 'gridpact_output_valid{job="gridpact",instance="b"}', values: 0x50}
    alert_rule_test:
      - alertname: GridpactOutputInvalid
        eval_time: 22m
        exp_alerts:
          - exp_labels: {severity: warning, job: gridpact, instance: b}
            exp_annotations: {summary: "b is live, but its output is mostly invalid."}
  # N986: controller a stops before a scrape has seen its maintenance. Controller b fails, and only fenced d has it in maintenance.
  - interval: 1m
    input_series:
      - {series: 'up{job="gridpact",instance="a"}', values: 1x20 0x29}
      - {series: 'gridpact_maintenance{job="gridpact",instance="a"}', values: 0x20 stale}
      - {series: 'gridpact_controller_info{job="gridpact",instance="a",controller_id="0"}', values: 1x20 stale}
      - {series: 'up{job="gridpact",instance="b"}', values: 1x20 0x29}
      - {series: 'gridpact_maintenance{job="gridpact",instance="b"}', values: 0x20 stale}
      - {series: 'gridpact_controller_info{job="gridpact",instance="b",controller_id="1"}', values: 1x20 stale}
      - {series: 'gridpact_live{job="gridpact",instance="c"}', values: 1x50}
      - {series: 'gridpact_controller_in_maintenance{job="gridpact",instance="c",controller_id="0"}', values: _x21 1x29}
      - {series: 'gridpact_live{job="gridpact",instance="d"}', values: 0x50}
      - {series: 'gridpact_controller_in_maintenance{job="gridpact",instance="d",controller_id="1"}', values: 1x50}
    alert_rule_test:
      - alertname: GridpactControllerDown
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: warning, job: gridpact, instance: b}
            exp_annotations: {summary: "b does not answer scrapes."}
  # Two of five acceptors are absent from minute 10 on.
  - interval: 1m
    input_series:
      - {series: 'gridpact_live{job="gridpact",instance="a"}', values: 1x20}
      - {series: 'gridpact_acceptors{job="gridpact",instance="a"}', values: 5x20}
      - {series: 'gridpact_absent_acceptors{job="gridpact",instance="a"}', values: 1x9 2x10}
    alert_rule_test:
      - {alertname: GridpactCommitteeEroded, eval_time: 14m}
      - alertname: GridpactCommitteeEroded
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, job: gridpact}
            exp_annotations: {summary: "40% of the acceptors are absent. Decisions stop above 50%."}
