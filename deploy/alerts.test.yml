# promtool test rules deploy/alerts.test.yml
#
# Each alert is silent at first, and then fires for instance "a" alone. The other series are near misses.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: fires when every process that gateways use is down or not ready, but not while one is ready
    interval: 15s
    input_series:
      - series: up{job="clockwork", instance="a"}
        values: 1x80
      - series: clockwork_ready{job="clockwork", instance="a"}
        values: 0x80
      - series: clockwork_entry_point{job="clockwork", instance="a"}
        values: 1x80
      - series: clockwork_ready{job="clockwork", instance="node"}
        values: 1x80
      - series: clockwork_entry_point{job="clockwork", instance="node"}
        values: 0x80
      - series: clockwork_entry_point{job="clockwork-well", instance="d"}
        values: 1x80
      - series: up{job="clockwork", instance="b"}
        values: 0x80
      - series: up{job="clockwork-well", instance="c"}
        values: 0x80
      - series: up{job="clockwork-well", instance="d"}
        values: 1x80
      - series: clockwork_ready{job="clockwork-well", instance="d"}
        values: 1x80
      - series: up{job="clockwork-edge", instance="e"}
        values: 1x80
      - series: clockwork_edge_ready{job="clockwork-edge", instance="e"}
        values: 1x80
      - series: up{job="clockwork-voters", instance="e"}
        values: 1x80
      - series: clockwork_voter_chains{job="clockwork-voters", instance="e"}
        values: 1x80
      - series: up{job="clockwork-archive", instance="e"}
        values: 1x80
      - series: clockwork_archive_complete_timestamp_seconds{job="clockwork-archive", instance="e"}
        values: 1x80
      - series: clockwork_edge_ready{job="clockwork", instance="e"}
        values: 1x80
    alert_rule_test:
      - { alertname: ClockworkNotServing, eval_time: 0s, exp_alerts: [] }
      - alertname: ClockworkNotServing
        eval_time: 1m
        exp_alerts:
          - exp_labels: { job: clockwork, severity: critical }
            exp_annotations:
              summary: "No router takes requests"
              runbook: docs/operating/runbook.md#clockworknotserving

  - name: fires for a shard that no router reaches, but not for one that some do
    interval: 15s
    input_series:
      - series: clockwork_router_unreachable_shards{job="clockwork", instance="a"}
        values: 2x80
      - series: clockwork_router_unreachable_shards{job="clockwork", instance="b"}
        values: 1x80
      - series: clockwork_router_shard_unreachable{job="clockwork", instance="a", shard="0"}
        values: 1x80
      - series: clockwork_router_shard_unreachable{job="clockwork", instance="a", shard="1"}
        values: 1x80
      - series: clockwork_router_shard_unreachable{job="clockwork", instance="b", shard="0"}
        values: 1x80
    alert_rule_test:
      - { alertname: ClockworkShardNotServing, eval_time: 0s, exp_alerts: [] }
      - alertname: ClockworkShardNotServing
        eval_time: 1m
        exp_alerts:
          - exp_labels: { job: clockwork, shard: "0", severity: critical }
            exp_annotations:
              summary: "Shard 0 does not serve"
              runbook: docs/operating/runbook.md#clockworkshardnotserving

  - name: fires for a router that alone misses a shard, but not for a shard that all miss
    interval: 15s
    input_series:
      - series: clockwork_router_unreachable_shards{job="clockwork", instance="a"}
        values: 2x80
      - series: clockwork_router_unreachable_shards{job="clockwork", instance="b"}
        values: 1x80
      - series: clockwork_router_shard_unreachable{job="clockwork", instance="a", shard="0"}
        values: 1x80
      - series: clockwork_router_shard_unreachable{job="clockwork", instance="a", shard="1"}
        values: 1x80
      - series: clockwork_router_shard_unreachable{job="clockwork", instance="b", shard="0"}
        values: 1x80
    alert_rule_test:
      - { alertname: ClockworkRouterCutOff, eval_time: 15s, exp_alerts: [] }
      - alertname: ClockworkRouterCutOff
        eval_time: 1m
        exp_alerts:
          - exp_labels: { job: clockwork, instance: a, severity: warning }
            exp_annotations:
              summary: "a cannot reach a shard that others reach"
              runbook: docs/operating/runbook.md#clockworkroutercutoff

  - name: fires when a node has diverged
    interval: 15s
    input_series:
      - series: clockwork_node_info{job="clockwork", instance="a", shard="0"}
        values: 1x80
      - series: clockwork_node_info{job="clockwork", instance="b", shard="1"}
        values: 1x80
      - series: clockwork_state{job="clockwork", instance="a", state="diverged"}
        values: 0x3 1x10
      - series: clockwork_state{job="clockwork", instance="b", state="serving"}
        values: 1x80
    alert_rule_test:
      - { alertname: ClockworkReplicasDisagree, eval_time: 30s, exp_alerts: [] }
      - alertname: ClockworkReplicasDisagree
        eval_time: 1m
        exp_alerts:
          - exp_labels: { job: clockwork, shard: "0", severity: critical }
            exp_annotations:
              summary: "Replicas of shard 0 disagree, and it answers nothing more"
              runbook: docs/operating/runbook.md#clockworkreplicasdisagree

  - name: does not say that replicas disagree when only a spare's replay differs
    interval: 15s
    input_series:
      - series: clockwork_node_info{job="clockwork", instance="a", shard="0"}
        values: 1x80
      - series: clockwork_state{job="clockwork", instance="a", state="replay_differs"}
        values: 0x3 1x10
    alert_rule_test:
      - { alertname: ClockworkReplicasDisagree, eval_time: 1m, exp_alerts: [] }
      - { alertname: ClockworkReplayDiffers, eval_time: 30s, exp_alerts: [] }
      - alertname: ClockworkReplayDiffers
        eval_time: 1m
        exp_alerts:
          - exp_labels: { job: clockwork, instance: a, severity: critical }
            exp_annotations:
              summary: "The replay of a differs from what was answered"
              runbook: docs/operating/runbook.md#clockworkreplaydiffers

  - name: fires when a node is stuck for longer than a moment
    interval: 15s
    input_series:
      - series: clockwork_node_info{job="clockwork", instance="a", shard="0"}
        values: 1x80
      - series: clockwork_node_info{job="clockwork", instance="b", shard="1"}
        values: 1x80
      - series: clockwork_stuck{job="clockwork", instance="a"}
        values: 1 1 0 0 1x10
    alert_rule_test:
      - { alertname: ClockworkEpochStuck, eval_time: 45s, exp_alerts: [] }
      - alertname: ClockworkEpochStuck
        eval_time: 2m
        exp_alerts:
          - exp_labels: { job: clockwork, shard: "0", severity: critical }
            exp_annotations:
              summary: "No next epoch of shard 0 can begin"
              runbook: docs/operating/runbook.md#clockworkepochstuck

  - name: fires when 2% are overloaded, but not for declines or for 0.5%
    interval: 15s
    input_series:
      - series: clockwork_answers_total{job="clockwork", instance="a", outcome="ok"}
        values: 0+980x80
      - series: clockwork_answers_total{job="clockwork", instance="a", outcome="overloaded"}
        values: 0+20x80
      - series: clockwork_answers_total{job="clockwork-well", instance="b", outcome="insufficient_funds"}
        values: 0+995x80
      - series: clockwork_answers_total{job="clockwork-well", instance="b", outcome="unknown"}
        values: 0+5x80
    alert_rule_test:
      - { alertname: ClockworkRequestsFailing, eval_time: 1m, exp_alerts: [] }
      - alertname: ClockworkRequestsFailing
        eval_time: 3m
        exp_alerts:
          - exp_labels: { job: clockwork, severity: critical }
            exp_annotations:
              summary: "Over 1% of requests are turned away or left unknown"
              runbook: docs/operating/runbook.md#clockworkrequestsfailing

  - name: fires when one node cannot read the configuration
    interval: 15s
    input_series:
      - series: clockwork_arbiter_up{job="clockwork", instance="a"}
        values: 0x80
      - series: clockwork_arbiter_up{job="clockwork-well", instance="b"}
        values: 1x80
    alert_rule_test:
      - { alertname: ClockworkArbiterDown, eval_time: 45s, exp_alerts: [] }
      - alertname: ClockworkArbiterDown
        eval_time: 2m
        exp_alerts:
          - exp_labels: { job: clockwork, severity: critical }
            exp_annotations:
              summary: "Nodes reach no quorum of voters, so a shard that lacks a replica stops"
              runbook: docs/operating/runbook.md#clockworkarbiterdown

  - name: fires for one voter down of three, but not for one of five
    interval: 15s
    input_series:
      - series: up{job="clockwork", instance="b"}
        values: 1x80
      - series: up{job="clockwork", instance="c"}
        values: 1x80
      - series: up{job="clockwork", instance="a"}
        values: 1 0x80
      - series: clockwork_voter_chains{job="clockwork", instance="a"}
        values: 2 stale
      - series: clockwork_voter_chains{job="clockwork", instance="b"}
        values: 2x80
      - series: clockwork_voter_chains{job="clockwork", instance="c"}
        values: 2x80
      - series: up{job="clockwork-well", instance="b"}
        values: 1x80
      - series: up{job="clockwork-well", instance="c"}
        values: 1x80
      - series: up{job="clockwork-well", instance="d"}
        values: 1x80
      - series: up{job="clockwork-well", instance="e"}
        values: 1x80
      - series: up{job="clockwork-well", instance="a"}
        values: 1 0x80
      - series: clockwork_voter_chains{job="clockwork-well", instance="a"}
        values: 2 stale
      - series: clockwork_voter_chains{job="clockwork-well", instance="b"}
        values: 2x80
      - series: clockwork_voter_chains{job="clockwork-well", instance="c"}
        values: 2x80
      - series: clockwork_voter_chains{job="clockwork-well", instance="d"}
        values: 2x80
      - series: clockwork_voter_chains{job="clockwork-well", instance="e"}
        values: 2x80
    alert_rule_test:
      - { alertname: ClockworkVotersFew, eval_time: 4m, exp_alerts: [] }
      - alertname: ClockworkVotersFew
        eval_time: 7m
        exp_alerts:
          - exp_labels: { job: clockwork, severity: critical }
            exp_annotations:
              summary: "So many voters are down that one more would end the quorum"
              runbook: docs/operating/runbook.md#clockworkvotersfew

  - name: fires for a voter that stays unnamed, but not for one that has just restarted
    interval: 15s
    input_series:
      - series: clockwork_voter_chains{job="clockwork", instance="a"}
        values: 2x80
      - series: clockwork_voter_chains{job="clockwork", instance="b"}
        values: 2x80
      - series: clockwork_voter_chains_named{job="clockwork", instance="a"}
        values: 1x80
      - series: clockwork_voter_chains_named{job="clockwork", instance="b"}
        values: 2x6 0 2x70
    alert_rule_test:
      - { alertname: ClockworkVoterNotNamed, eval_time: 45s, exp_alerts: [] }
      - alertname: ClockworkVoterNotNamed
        eval_time: 2m
        exp_alerts:
          - exp_labels: { job: clockwork, instance: a, severity: warning }
            exp_annotations:
              summary: "a has yet to be named in every record, so it counts for less"
              runbook: docs/operating/runbook.md#clockworkvoternotnamed

  - name: fires when a node stays down, but not for a quick restart or another job
    interval: 15s
    input_series:
      - series: up{job="clockwork", instance="a"}
        values: 0x80
      - series: up{job="clockwork", instance="b"}
        values: 1 1 1 0 0 1x10
      - series: up{job="other", instance="c"}
        values: 0x80
    alert_rule_test:
      - { alertname: ClockworkNodeDown, eval_time: 15s, exp_alerts: [] }
      - alertname: ClockworkNodeDown
        eval_time: 1m
        exp_alerts:
          - exp_labels: { job: clockwork, instance: a, severity: warning }
            exp_annotations:
              summary: "a does not answer"
              runbook: docs/operating/runbook.md#clockworknodedown

  - name: fires when nobody hears all the replicas of a shard
    interval: 15s
    input_series:
      - series: clockwork_replicas{job="clockwork", instance="a"}
        values: 2x80
      - series: clockwork_shard_replicas{job="clockwork", instance="a", shard="0"}
        values: 1x80
      - series: clockwork_shard_replicas{job="clockwork", instance="a", shard="1"}
        values: 1x80
      - series: clockwork_shard_replicas{job="clockwork", instance="b", shard="1"}
        values: 2x80
    alert_rule_test:
      - { alertname: ClockworkShardShortOfReplicas, eval_time: 45s, exp_alerts: [] }
      - alertname: ClockworkShardShortOfReplicas
        eval_time: 2m
        exp_alerts:
          - exp_labels: { job: clockwork, shard: "0", severity: warning }
            exp_annotations:
              summary: "Shard 0 has fewer replicas than it should"
              runbook: docs/operating/runbook.md#clockworkshardshortofreplicas

  - name: fires for a shard that has given up a replica, even if a joiner does not know
    interval: 15s
    input_series:
      - series: clockwork_shard_lost_replicas{job="clockwork", instance="a", shard="0"}
        values: 1x80
      - series: clockwork_shard_lost_replicas{job="clockwork", instance="joiner", shard="0"}
        values: 0x80
      - series: clockwork_shard_lost_replicas{job="clockwork", instance="b", shard="1"}
        values: 0x80
    alert_rule_test:
      - { alertname: ClockworkReplicaLost, eval_time: 0s, exp_alerts: [] }
      - alertname: ClockworkReplicaLost
        eval_time: 1m
        exp_alerts:
          - exp_labels: { job: clockwork, shard: "0", severity: critical }
            exp_annotations:
              summary: "Shard 0 has given up a replica, so its older state has a copy fewer"
              runbook: docs/operating/runbook.md#clockworkreplicalost

  - name: fires for a site that has all the copies, a voter too many, or the last router
    interval: 15s
    input_series:
      - series: clockwork_site_vital{job="clockwork", instance="a", site="east", shard="0", harm="lose answers"}
        values: 1x80
      - series: clockwork_voter_quorum{job="clockwork", instance="v0"}
        values: 3x80
      - series: clockwork_voter_chains{job="clockwork", instance="v0"}
        values: 2x80
      - series: clockwork_voter_chains{job="clockwork", instance="v1"}
        values: 2x80
      - series: clockwork_voter_chains{job="clockwork", instance="v2"}
        values: 2x80
      - series: clockwork_voter_chains{job="clockwork", instance="v3"}
        values: 2x80
      - series: clockwork_voter_chains{job="clockwork", instance="v4"}
        values: 2x80
      - series: clockwork_voter_chains_named{job="clockwork", instance="v4"}
        values: 0x80
      - series: clockwork_site_info{job="clockwork", instance="v4", site="west", role="voter"}
        values: 1x80
      - series: clockwork_site_info{job="clockwork", instance="v0", site="east", role="voter"}
        values: 1x80
      - series: clockwork_site_info{job="clockwork", instance="v1", site="west", role="voter"}
        values: 1x80
      - series: clockwork_site_info{job="clockwork", instance="v2", site="north", role="voter"}
        values: 1x80
      - series: clockwork_site_info{job="clockwork", instance="v3", site="north", role="voter"}
        values: 1x80
      - series: clockwork_site_info{job="clockwork", instance="r0", site="east", role="router"}
        values: 1x80
      - series: clockwork_site_info{job="clockwork", instance="r1", site="west", role="router"}
        values: 1x80
      - series: clockwork_ready{job="clockwork", instance="r1"}
        values: 1x80
      - series: clockwork_path_poor{job="clockwork", instance="a", peer="r1s0"}
        values: 1x80
    alert_rule_test:
      - { alertname: ClockworkSiteVital, eval_time: 0s, exp_alerts: [] }
      - { alertname: ClockworkPathPoor, eval_time: 0s, exp_alerts: [] }
      - alertname: ClockworkSiteVital
        eval_time: 2m
        exp_alerts:
          - exp_labels: { job: clockwork, site: east, harm: lose answers, severity: critical }
            exp_annotations:
              summary: Losing site east would now lose answers
              runbook: docs/operating/runbook.md#clockworksitevital
          - exp_labels: { job: clockwork, site: north, harm: stop payments, severity: critical }
            exp_annotations:
              summary: Losing site north would now stop payments
              runbook: docs/operating/runbook.md#clockworksitevital
          - exp_labels: { job: clockwork, site: west, harm: stop payments, severity: critical }
            exp_annotations:
              summary: Losing site west would now stop payments
              runbook: docs/operating/runbook.md#clockworksitevital
      - alertname: ClockworkPathPoor
        eval_time: 2m
        exp_alerts:
          - exp_labels: { job: clockwork, instance: a, peer: r1s0, severity: warning }
            exp_annotations:
              summary: The path between a and r1s0 is poor
              runbook: docs/operating/runbook.md#clockworkpathpoor

  - name: fires for a shard that hears no spare, but not for a joiner's view or in a cluster that does without
    interval: 15s
    input_series:
      - series: clockwork_spares{job="clockwork", instance="a"}
        values: 1x80
      - series: clockwork_shard_standbys{job="clockwork", instance="a", shard="0"}
        values: 0x80
      - series: clockwork_shard_standbys{job="clockwork", instance="b", shard="1"}
        values: 1x80
      - series: clockwork_shard_standbys{job="clockwork", instance="joiner", shard="1"}
        values: 0x80
      - series: clockwork_spares{job="clockwork-without", instance="c"}
        values: 0x80
      - series: clockwork_shard_standbys{job="clockwork-without", instance="c", shard="0"}
        values: 0x80
    alert_rule_test:
      - { alertname: ClockworkNoSpareLeft, eval_time: 0s, exp_alerts: [] }
      - alertname: ClockworkNoSpareLeft
        eval_time: 2m
        exp_alerts:
          - exp_labels: { job: clockwork, shard: "0", severity: critical }
            exp_annotations:
              summary: "No spare stands by for shard 0, so the next failure stops it"
              runbook: docs/operating/runbook.md#clockworknospareleft

  - name: fires for a spare that only one of the replicas that serve can hear
    interval: 15s
    input_series:
      - series: clockwork_spares{job="clockwork", instance="a"}
        values: 1x80
      - series: clockwork_ready{job="clockwork", instance="a"}
        values: 1x80
      - series: clockwork_ready{job="clockwork", instance="b"}
        values: 1x80
      - series: clockwork_shard_standbys{job="clockwork", instance="a", shard="0"}
        values: 0x80
      - series: clockwork_shard_standbys{job="clockwork", instance="b", shard="0"}
        values: 1x80
    alert_rule_test:
      - alertname: ClockworkNoSpareLeft
        eval_time: 2m
        exp_alerts:
          - exp_labels: { job: clockwork, shard: "0", severity: critical }
            exp_annotations:
              summary: "No spare stands by for shard 0, so the next failure stops it"
              runbook: docs/operating/runbook.md#clockworknospareleft

  - name: fires for a witness that is nearly full
    interval: 15s
    input_series:
      - series: clockwork_witness_log_fullness_ratio{job="clockwork", instance="a"}
        values: 0.8x80
      - series: clockwork_witness_log_fullness_ratio{job="clockwork", instance="b"}
        values: 0.6x80
    alert_rule_test:
      - { alertname: ClockworkWitnessFilling, eval_time: 0s, exp_alerts: [] }
      - alertname: ClockworkWitnessFilling
        eval_time: 1m
        exp_alerts:
          - exp_labels: { job: clockwork, instance: a, severity: critical }
            exp_annotations:
              summary: "A witness's log on a is over 70% full"
              runbook: docs/operating/runbook.md#clockworkwitnessfilling

  - name: fires when a node is still joining, but not one that has joined
    interval: 15s
    input_series:
      - series: clockwork_state{job="clockwork", instance="a", state="joining"}
        values: 1x80
      - series: clockwork_state{job="clockwork", instance="b", state="joining"}
        values: 1x40 0x40
    alert_rule_test:
      - { alertname: ClockworkRejoinSlow, eval_time: 14m, exp_alerts: [] }
      - alertname: ClockworkRejoinSlow
        eval_time: 16m
        exp_alerts:
          - exp_labels: { job: clockwork, instance: a, state: joining, severity: warning }
            exp_annotations:
              summary: "a has been joining for 15 minutes"
              runbook: docs/operating/runbook.md#clockworkrejoinslow

  - name: fires when a node stays unhealthy
    interval: 15s
    input_series:
      - series: clockwork_unhealthy{job="clockwork", instance="a", reason="disk"}
        values: 1x80
      - series: clockwork_unhealthy{job="clockwork", instance="b", reason="clock"}
        values: 1 1 stale
    alert_rule_test:
      - { alertname: ClockworkNodeUnhealthy, eval_time: 45s, exp_alerts: [] }
      - alertname: ClockworkNodeUnhealthy
        eval_time: 2m
        exp_alerts:
          - exp_labels: { job: clockwork, instance: a, reason: disk, severity: warning }
            exp_annotations:
              summary: "a is unhealthy: disk"
              runbook: docs/operating/runbook.md#clockworknodeunhealthy

  - name: fires when epochs change four times a minute, but not for a few failovers
    interval: 15s
    input_series:
      - series: clockwork_node_info{job="clockwork", instance="a", shard="0"}
        values: 1x80
      - series: clockwork_node_info{job="clockwork", instance="b", shard="1"}
        values: 1x80
      - series: clockwork_seals_total{job="clockwork", instance="a"}
        values: 0+1x80
      - series: clockwork_seals_total{job="clockwork", instance="b"}
        values: 0+1x6 6x70
    alert_rule_test:
      - { alertname: ClockworkEpochsFlapping, eval_time: 2m, exp_alerts: [] }
      - alertname: ClockworkEpochsFlapping
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: clockwork, shard: "0", severity: warning }
            exp_annotations:
              summary: "The members of shard 0 keep changing"
              runbook: docs/operating/runbook.md#clockworkepochsflapping

  - name: fires when 2% of answers are slow, but not for 0.5%
    interval: 15s
    input_series:
      - series: clockwork_answer_seconds_bucket{job="clockwork", instance="a", le="0.008192"}
        values: 0+980x80
      - series: clockwork_answer_seconds_bucket{job="clockwork", instance="a", le="0.02048"}
        values: 0+1000x80
      - series: clockwork_answer_seconds_bucket{job="clockwork", instance="a", le="+Inf"}
        values: 0+1000x80
      - series: clockwork_answer_seconds_bucket{job="clockwork-well", instance="b", le="0.008192"}
        values: 0+995x80
      - series: clockwork_answer_seconds_bucket{job="clockwork-well", instance="b", le="0.02048"}
        values: 0+1000x80
      - series: clockwork_answer_seconds_bucket{job="clockwork-well", instance="b", le="+Inf"}
        values: 0+1000x80
    alert_rule_test:
      - { alertname: ClockworkAnswersSlow, eval_time: 4m, exp_alerts: [] }
      - alertname: ClockworkAnswersSlow
        eval_time: 7m
        exp_alerts:
          - exp_labels: { job: clockwork, severity: warning }
            exp_annotations:
              summary: "The p99 of answers is over 10 ms"
              runbook: docs/operating/runbook.md#clockworkanswersslow

  - name: fires when 2% of syncs are slow, but not for 0.5%
    interval: 15s
    input_series:
      - series: clockwork_sync_seconds_bucket{job="clockwork", instance="a", le="0.004096"}
        values: 0+980x80
      - series: clockwork_sync_seconds_bucket{job="clockwork", instance="a", le="0.02048"}
        values: 0+1000x80
      - series: clockwork_sync_seconds_bucket{job="clockwork", instance="a", le="+Inf"}
        values: 0+1000x80
      - series: clockwork_sync_seconds_bucket{job="clockwork", instance="b", le="0.004096"}
        values: 0+995x80
      - series: clockwork_sync_seconds_bucket{job="clockwork", instance="b", le="0.02048"}
        values: 0+1000x80
      - series: clockwork_sync_seconds_bucket{job="clockwork", instance="b", le="+Inf"}
        values: 0+1000x80
    alert_rule_test:
      - { alertname: ClockworkSyncsSlow, eval_time: 4m, exp_alerts: [] }
      - alertname: ClockworkSyncsSlow
        eval_time: 7m
        exp_alerts:
          - exp_labels: { job: clockwork, instance: a, severity: warning }
            exp_annotations:
              summary: "The p99 of syncs on a is over 8 ms"
              runbook: docs/operating/runbook.md#clockworksyncsslow

  - name: fires when 6% of slots are late, but not for 4%
    interval: 15s
    input_series:
      - series: clockwork_slots_closed_total{job="clockwork", instance="a"}
        values: 0+15000x80
      - series: clockwork_slots_late_total{job="clockwork", instance="a"}
        values: 0+900x80
      - series: clockwork_slots_closed_total{job="clockwork", instance="b"}
        values: 0+15000x80
      - series: clockwork_slots_late_total{job="clockwork", instance="b"}
        values: 0+600x80
    alert_rule_test:
      - { alertname: ClockworkSlotsLate, eval_time: 4m, exp_alerts: [] }
      - alertname: ClockworkSlotsLate
        eval_time: 7m
        exp_alerts:
          - exp_labels: { job: clockwork, instance: a, severity: warning }
            exp_annotations:
              summary: "a closes over 5% of its slots late"
              runbook: docs/operating/runbook.md#clockworkslotslate

  - name: fires when a clock is behind by more than the bound, but not within it
    interval: 15s
    input_series:
      - series: clockwork_skew_seconds{job="clockwork", instance="a"}
        values: -0.003x80
      - series: clockwork_skew_bound_seconds{job="clockwork", instance="a"}
        values: 0.002x80
      - series: clockwork_skew_seconds{job="clockwork", instance="b"}
        values: 0.001x80
      - series: clockwork_skew_bound_seconds{job="clockwork", instance="b"}
        values: 0.002x80
    alert_rule_test:
      - { alertname: ClockworkClockSkewed, eval_time: 4m, exp_alerts: [] }
      - alertname: ClockworkClockSkewed
        eval_time: 7m
        exp_alerts:
          - exp_labels: { job: clockwork, instance: a, severity: warning }
            exp_annotations:
              summary: "a sees a slot clock outside the skew bound"
              runbook: docs/operating/runbook.md#clockworkclockskewed

  - name: fires when ledger time is far from a wall clock either way, but not for a second or for a moment
    interval: 15s
    input_series:
      - series: clockwork_ledger_time_lead_seconds{job="clockwork", instance="a"}
        values: -3600x20
      - series: clockwork_ledger_time_lead_seconds{job="clockwork", instance="b"}
        values: 4x20
      - series: clockwork_ledger_time_lead_seconds{job="clockwork", instance="c"}
        values: 1.2x10 60 60 1.2x8
    alert_rule_test:
      - { alertname: ClockworkLedgerTimeOff, eval_time: 30s, exp_alerts: [] }
      - alertname: ClockworkLedgerTimeOff
        eval_time: 3m
        exp_alerts:
          - exp_labels: { job: clockwork, instance: a, severity: warning }
            exp_annotations:
              summary: "ledger time is over 2 s from the wall clock of a"
              runbook: docs/operating/runbook.md#clockworkledgertimeoff
          - exp_labels: { job: clockwork, instance: b, severity: warning }
            exp_annotations:
              summary: "ledger time is over 2 s from the wall clock of b"
              runbook: docs/operating/runbook.md#clockworkledgertimeoff

  - name: fires on a long gap between ledger time and the wall clocks either way, but not on a short one
    interval: 15s
    input_series:
      - series: clockwork_time_gap_seconds{job="clockwork", instance="a"}
        values: 691200x8
      - series: clockwork_time_gap_seconds{job="clockwork", instance="b"}
        values: -600x8
      - series: clockwork_time_gap_seconds{job="clockwork", instance="c"}
        values: 30x8
    alert_rule_test:
      - { alertname: ClockworkTimeGap, eval_time: 0s, exp_alerts: [] }
      - alertname: ClockworkTimeGap
        eval_time: 1m
        exp_alerts:
          - exp_labels: { job: clockwork, instance: a, severity: critical }
            exp_annotations:
              summary: "most wall clocks of the shard on a are over a minute from ledger time"
              runbook: docs/operating/runbook.md#clockworktimegap
          - exp_labels: { job: clockwork, instance: b, severity: critical }
            exp_annotations:
              summary: "most wall clocks of the shard on b are over a minute from ledger time"
              runbook: docs/operating/runbook.md#clockworktimegap

  - name: fires when losses go on, but not for one burst
    interval: 15s
    input_series:
      - series: clockwork_losses_beyond_bound_total{job="clockwork", instance="a"}
        values: 0+1x80
      - series: clockwork_losses_beyond_bound_total{job="clockwork", instance="b"}
        values: 0x20 50x60
    alert_rule_test:
      - { alertname: ClockworkLossesBeyondBound, eval_time: 4m, exp_alerts: [] }
      - alertname: ClockworkLossesBeyondBound
        eval_time: 7m
        exp_alerts:
          - exp_labels: { job: clockwork, instance: a, severity: warning }
            exp_annotations:
              summary: "a keeps losing runs of frames"
              runbook: docs/operating/runbook.md#clockworklossesbeyondbound

  - name: fires when IDs are forgotten just after the window, but not while none is
    interval: 15s
    input_series:
      - series: clockwork_id_retention_seconds{job="clockwork", instance="a"}
        values: 125x80
      - series: clockwork_retry_window_seconds{job="clockwork", instance="a"}
        values: 120x80
      - series: clockwork_id_retention_seconds{job="clockwork", instance="b"}
        values: Inf Inf Inf Inf Inf 140x80
      - series: clockwork_retry_window_seconds{job="clockwork", instance="b"}
        values: 120x80
    alert_rule_test:
      - { alertname: ClockworkIdMemoryShort, eval_time: 4m, exp_alerts: [] }
      - alertname: ClockworkIdMemoryShort
        eval_time: 7m
        exp_alerts:
          - exp_labels: { job: clockwork, instance: a, severity: warning }
            exp_annotations:
              summary: "a has barely the memory for one retry window"
              runbook: docs/operating/runbook.md#clockworkidmemoryshort

  - name: fires when a full memory forgets nothing and refuses requests, but not for other refusals or earlier ones
    interval: 30s
    input_series:
      - series: clockwork_id_retention_seconds{job="clockwork", instance="a"}
        values: Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf
      - series: clockwork_id_memory_refusals_total{job="clockwork", instance="a"}
        values: 0+100x16
      - series: clockwork_id_retention_seconds{job="clockwork", instance="b"}
        values: 200+30x16
      - series: clockwork_id_memory_refusals_total{job="clockwork", instance="b"}
        values: 0+100x16
      - series: clockwork_id_retention_seconds{job="clockwork", instance="c"}
        values: 200+30x16
      - series: clockwork_id_memory_bytes{job="clockwork", instance="c"}
        values: 99x16
      - series: clockwork_id_memory_limit_bytes{job="clockwork", instance="c"}
        values: 100x16
      - series: clockwork_id_memory_refusals_total{job="clockwork", instance="c"}
        values: 500x16
      - series: clockwork_answers_total{job="clockwork", instance="c", class="refused", outcome="overloaded"}
        values: 0+100x16
    alert_rule_test:
      - alertname: ClockworkIdMemoryShort
        eval_time: 7m
        exp_alerts:
          - exp_labels: { job: clockwork, instance: a, severity: warning }
            exp_annotations:
              summary: "a has barely the memory for one retry window"
              runbook: docs/operating/runbook.md#clockworkidmemoryshort
          - exp_labels: { job: clockwork, instance: b, severity: warning }
            exp_annotations:
              summary: "b has barely the memory for one retry window"
              runbook: docs/operating/runbook.md#clockworkidmemoryshort

  - name: fires for a transfer that does not end, and for an hour after a verdict is lost
    interval: 1m
    input_series:
      - series: clockwork_transfer_oldest_seconds{job="clockwork", instance="a"}
        values: 0+60x90
      - series: clockwork_transfer_oldest_seconds{job="clockwork", instance="b"}
        values: 0.01x90
      - series: clockwork_transfer_verdicts_lost_total{job="clockwork", instance="a"}
        values: 0x90
      - series: clockwork_transfer_verdicts_lost_total{job="clockwork", instance="b"}
        values: 1x90
    alert_rule_test:
      - { alertname: ClockworkTransferStuck, eval_time: 1m, exp_alerts: [] }
      - alertname: ClockworkTransferStuck
        eval_time: 4m
        exp_alerts:
          - exp_labels: { job: clockwork, instance: a, severity: warning }
            exp_annotations:
              summary: "a has a transfer that has been in transit for over a minute"
              runbook: docs/operating/runbook.md#clockworktransferstuck
      - alertname: ClockworkTransferVerdictLost
        eval_time: 4m
        exp_alerts:
          - exp_labels: { job: clockwork, instance: b, severity: warning }
            exp_annotations:
              summary: "b has ended a transfer without knowing whether its payee got the money"
              runbook: docs/operating/runbook.md#clockworktransferverdictlost
      - { alertname: ClockworkTransferVerdictLost, eval_time: 70m, exp_alerts: [] }

  - name: fires when 91% is used, but not for 89%
    interval: 15s
    input_series:
      - series: clockwork_account_memory_bytes{job="clockwork", instance="a"}
        values: 91x80
      - series: clockwork_account_memory_limit_bytes{job="clockwork", instance="a"}
        values: 100x80
      - series: clockwork_account_memory_bytes{job="clockwork", instance="b"}
        values: 89x80
      - series: clockwork_account_memory_limit_bytes{job="clockwork", instance="b"}
        values: 100x80
    alert_rule_test:
      - { alertname: ClockworkAccountMemoryShort, eval_time: 4m, exp_alerts: [] }
      - alertname: ClockworkAccountMemoryShort
        eval_time: 7m
        exp_alerts:
          - exp_labels: { job: clockwork, instance: a, severity: warning }
            exp_annotations:
              summary: "a has used over 90% of account_memory, or of its part for holds"
              runbook: docs/operating/runbook.md#clockworkaccountmemoryshort

  - name: fires when holds have filled their part of a memory that is mostly free
    interval: 15s
    input_series:
      - series: clockwork_holds{job="clockwork", instance="a"}
        values: 91x80
      - series: clockwork_holds_limit{job="clockwork", instance="a"}
        values: 100x80
    alert_rule_test:
      - alertname: ClockworkAccountMemoryShort
        eval_time: 7m
        exp_alerts:
          - exp_labels: { job: clockwork, instance: a, severity: warning }
            exp_annotations:
              summary: "a has used over 90% of account_memory, or of its part for holds"
              runbook: docs/operating/runbook.md#clockworkaccountmemoryshort

  - name: fires when the log is 75% full, but not for 65%
    interval: 15s
    input_series:
      - series: clockwork_log_fullness_ratio{job="clockwork", instance="a"}
        values: 0.75x80
      - series: clockwork_log_fullness_ratio{job="clockwork", instance="b"}
        values: 0.65x80
    alert_rule_test:
      - { alertname: ClockworkLogFilling, eval_time: 4m, exp_alerts: [] }
      - alertname: ClockworkLogFilling
        eval_time: 7m
        exp_alerts:
          - exp_labels: { job: clockwork, instance: a, severity: warning }
            exp_annotations:
              summary: "The log of a is over 70% full"
              runbook: docs/operating/runbook.md#clockworklogfilling

  - name: fires when 9% is left, but not for 11%
    interval: 15s
    input_series:
      - series: clockwork_disk_available_bytes{job="clockwork", instance="a"}
        values: 9x80
      - series: clockwork_disk_size_bytes{job="clockwork", instance="a"}
        values: 100x80
      - series: clockwork_disk_available_bytes{job="clockwork", instance="b"}
        values: 11x80
      - series: clockwork_disk_size_bytes{job="clockwork", instance="b"}
        values: 100x80
    alert_rule_test:
      - { alertname: ClockworkDiskFilling, eval_time: 4m, exp_alerts: [] }
      - alertname: ClockworkDiskFilling
        eval_time: 7m
        exp_alerts:
          - exp_labels: { job: clockwork, instance: a, severity: warning }
            exp_annotations:
              summary: "The disk of a is over 90% full"
              runbook: docs/operating/runbook.md#clockworkdiskfilling

  - name: fires for an hour for corruption that was found before the first scrape
    interval: 1m
    input_series:
      - series: clockwork_corruption_found_total{job="clockwork", instance="a"}
        values: 1x80
      - series: clockwork_uptime_seconds{job="clockwork", instance="a"}
        values: 5+60x80
    alert_rule_test:
      - { alertname: ClockworkCorruptionFound, eval_time: 61m, exp_alerts: [] }
      - alertname: ClockworkCorruptionFound
        eval_time: 4m
        exp_alerts:
          - exp_labels: { job: clockwork, instance: a, severity: warning }
            exp_annotations:
              summary: "a found corruption on its disk"
              runbook: docs/operating/runbook.md#clockworkcorruptionfound

  - name: fires when corruption is found, but not for corruption of long ago
    interval: 15s
    input_series:
      - series: clockwork_corruption_found_total{job="clockwork", instance="a"}
        values: 0x10 1x10
      - series: clockwork_corruption_found_total{job="clockwork", instance="b"}
        values: 3x80
    alert_rule_test:
      - { alertname: ClockworkCorruptionFound, eval_time: 2m, exp_alerts: [] }
      - alertname: ClockworkCorruptionFound
        eval_time: 4m
        exp_alerts:
          - exp_labels: { job: clockwork, instance: a, severity: warning }
            exp_annotations:
              summary: "a found corruption on its disk"
              runbook: docs/operating/runbook.md#clockworkcorruptionfound

  - name: fires when a gap in the feed stays, but not for one that is filled
    interval: 15s
    input_series:
      - series: clockwork_feed_has_gap{job="clockwork", instance="a"}
        values: 1x80
      - series: clockwork_feed_has_gap{job="clockwork", instance="b"}
        values: 1x20 0x60
    alert_rule_test:
      - { alertname: ClockworkFeedHasGap, eval_time: 14m, exp_alerts: [] }
      - alertname: ClockworkFeedHasGap
        eval_time: 17m
        exp_alerts:
          - exp_labels: { job: clockwork, instance: a, severity: warning }
            exp_annotations:
              summary: "Changes are missing from the feed of a"
              runbook: docs/operating/runbook.md#clockworkfeedhasgap

  - name: fires early when the archive falls behind, but not for the newest files
    interval: 15s
    input_series:
      - series: clockwork_feed_unarchived_ratio{job="clockwork", instance="a"}
        values: 0.3x20
      - series: clockwork_feed_unarchived_ratio{job="clockwork", instance="b"}
        values: 0.15x20
    alert_rule_test:
      - { alertname: ClockworkFeedUnarchived, eval_time: 30s, exp_alerts: [] }
      - alertname: ClockworkFeedUnarchived
        eval_time: 2m
        exp_alerts:
          - exp_labels: { job: clockwork, instance: a, severity: critical }
            exp_annotations:
              summary: "a will refuse payments unless the archive catches up"
              runbook: docs/operating/runbook.md#clockworkfeedunarchived

  - name: fires while a member lacks a part of the feed, but not for a moment's lack
    interval: 15s
    input_series:
      - series: clockwork_feed_is_short{job="clockwork", instance="a"}
        values: 1x20
      - series: clockwork_feed_is_short{job="clockwork", instance="b"}
        values: 1x4 0x16
    alert_rule_test:
      - { alertname: ClockworkFeedIsShort, eval_time: 1m, exp_alerts: [] }
      - alertname: ClockworkFeedIsShort
        eval_time: 3m
        exp_alerts:
          - exp_labels: { job: clockwork, instance: a, severity: warning }
            exp_annotations:
              summary: "a lacks a part of the feed, so its shard is short of a copy"
              runbook: docs/operating/runbook.md#clockworkfeedisshort

  - name: fires when every archiver is down, but not while one runs
    interval: 15s
    input_series:
      - series: up{job="clockwork", instance="a"}
        values: 1 0x80
      - series: clockwork_archive_complete_timestamp_seconds{job="clockwork", instance="a"}
        values: 1 stale
      - series: up{job="clockwork-well", instance="a"}
        values: 1 0x80
      - series: clockwork_archive_complete_timestamp_seconds{job="clockwork-well", instance="a"}
        values: 1 stale
      - series: up{job="clockwork-well", instance="b"}
        values: 1x80
      - series: clockwork_archive_complete_timestamp_seconds{job="clockwork-well", instance="b"}
        values: 0+15x80
    alert_rule_test:
      - { alertname: ClockworkNoArchiver, eval_time: 45s, exp_alerts: [] }
      - alertname: ClockworkNoArchiver
        eval_time: 2m
        exp_alerts:
          - exp_labels: { job: clockwork, severity: critical }
            exp_annotations:
              summary: "No archiver runs, so payments stop once the feed is full"
              runbook: docs/operating/runbook.md#clockworknoarchiver

  - name: fires when the archive stands still, but not while it follows
    interval: 15s
    input_series:
      - series: clockwork_archive_complete_timestamp_seconds{job="clockwork", instance="a"}
        values: 0x80
      - series: clockwork_archive_complete_timestamp_seconds{job="clockwork-well", instance="b"}
        values: 0+15x80
    alert_rule_test:
      - { alertname: ClockworkArchiveBehind, eval_time: 2m, exp_alerts: [] }
      - alertname: ClockworkArchiveBehind
        eval_time: 4m
        exp_alerts:
          - exp_labels: { job: clockwork, severity: warning }
            exp_annotations:
              summary: "The archive is over two minutes behind, or cannot be read"
              runbook: docs/operating/runbook.md#clockworkarchivebehind

  - name: fires when a file of the archive stays broken, but not if it is written again
    interval: 15s
    input_series:
      - series: clockwork_archive_broken_files{job="clockwork", instance="a"}
        values: 0 1x80
      - series: clockwork_archive_broken_files{job="clockwork-well", instance="b"}
        values: 0 1 1 0x80
    alert_rule_test:
      - { alertname: ClockworkArchiveDamaged, eval_time: 30s, exp_alerts: [] }
      - alertname: ClockworkArchiveDamaged
        eval_time: 2m
        exp_alerts:
          - exp_labels: { job: clockwork, severity: critical }
            exp_annotations:
              summary: "The archive has a missing or damaged file that has not been written again"
              runbook: docs/operating/runbook.md#clockworkarchivedamaged

  - name: fires when the backup stands still or its follower is down, but not while it follows
    interval: 15s
    input_series:
      - series: clockwork_backup_restorable_timestamp_seconds{job="clockwork", instance="a"}
        values: 0x80
      - series: clockwork_backup_restorable_timestamp_seconds{job="clockwork-well", instance="b"}
        values: 0+15x80
      - series: up{job="clockwork-backup", instance="c"}
        values: 0x80
    alert_rule_test:
      - { alertname: ClockworkBackupBehind, eval_time: 15s, exp_alerts: [] }
      - alertname: ClockworkBackupBehind
        eval_time: 4m
        exp_alerts:
          - exp_labels: { job: clockwork, severity: warning }
            exp_annotations: &backup-behind
              summary: "The continuous backup is over 30 s behind, or its follower is down"
              runbook: docs/operating/runbook.md#clockworkbackupbehind
          - exp_labels: { job: clockwork-backup, severity: warning }
            exp_annotations: *backup-behind

  - name: fires for an hour after a gap in the backup
    interval: 1m
    input_series:
      - series: clockwork_backup_gap_timestamp_seconds{job="clockwork", instance="a"}
        values: 0x4 60x80
    alert_rule_test:
      - { alertname: ClockworkBackupGap, eval_time: 3m, exp_alerts: [] }
      - { alertname: ClockworkBackupGap, eval_time: 65m, exp_alerts: [] }
      - alertname: ClockworkBackupGap
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: clockwork, severity: warning }
            exp_annotations:
              summary: "The backup has a gap that ended or was found in the last hour"
              runbook: docs/operating/runbook.md#clockworkbackupgap

  - name: fires when every edge is down or not ready, but not while one is ready
    interval: 15s
    input_series:
      - series: up{job="clockwork", instance="a"}
        values: 1 0x80
      - series: clockwork_edge_ready{job="clockwork", instance="a"}
        values: 1 stale
      - series: up{job="clockwork", instance="b"}
        values: 1x80
      - series: clockwork_edge_ready{job="clockwork", instance="b"}
        values: 1 0x80
      - series: up{job="clockwork-well", instance="a"}
        values: 1 0x80
      - series: clockwork_edge_ready{job="clockwork-well", instance="a"}
        values: 1 stale
      - series: up{job="clockwork-well", instance="b"}
        values: 1x80
      - series: clockwork_edge_ready{job="clockwork-well", instance="b"}
        values: 1x80
    alert_rule_test:
      - { alertname: ClockworkNoEdgeReady, eval_time: 0s, exp_alerts: [] }
      - alertname: ClockworkNoEdgeReady
        eval_time: 1m
        exp_alerts:
          - exp_labels: { job: clockwork, severity: critical }
            exp_annotations:
              summary: "No edge takes callers"
              runbook: docs/operating/runbook.md#clockworknoedgeready

  - name: fires for an edge that stays unready, but not for one that drains
    interval: 15s
    input_series:
      - series: clockwork_edge_ready{job="clockwork", instance="a"}
        values: 0x80
      - series: clockwork_edge_ready{job="clockwork", instance="b"}
        values: 1x6 0 1x70
    alert_rule_test:
      - { alertname: ClockworkEdgeNotReady, eval_time: 45s, exp_alerts: [] }
      - alertname: ClockworkEdgeNotReady
        eval_time: 2m
        exp_alerts:
          - exp_labels: { job: clockwork, instance: a, severity: warning }
            exp_annotations:
              summary: "The edge a is not ready"
              runbook: docs/operating/runbook.md#clockworkedgenotready

  - name: fires when an edge cannot decide, but not for declines
    interval: 15s
    input_series:
      - series: clockwork_edge_answers_total{job="clockwork", instance="a", outcome="ok"}
        values: 0+100x80
      - series: clockwork_edge_answers_total{job="clockwork", instance="a", outcome="archive_behind"}
        values: 0+5x80
      - series: clockwork_edge_answers_total{job="clockwork", instance="b", outcome="insufficient_funds"}
        values: 0+100x80
    alert_rule_test:
      - { alertname: ClockworkEdgeFailing, eval_time: 45s, exp_alerts: [] }
      - alertname: ClockworkEdgeFailing
        eval_time: 3m
        exp_alerts:
          - exp_labels: { job: clockwork, instance: a, severity: critical }
            exp_annotations:
              summary: "The edge a cannot decide over 1% of its requests"
              runbook: docs/operating/runbook.md#clockworkedgefailing

  - name: fires when an edge meets a damaged archive
    interval: 15s
    input_series:
      - series: clockwork_edge_answers_total{job="clockwork", instance="a", outcome="ok"}
        values: 0+100x80
      - series: clockwork_edge_answers_total{job="clockwork", instance="a", outcome="archive_damaged"}
        values: 0+5x80
      - series: clockwork_edge_answers_total{job="clockwork", instance="b", outcome="insufficient_funds"}
        values: 0+100x80
    alert_rule_test:
      - { alertname: ClockworkEdgeFailing, eval_time: 45s, exp_alerts: [] }
      - alertname: ClockworkEdgeFailing
        eval_time: 3m
        exp_alerts:
          - exp_labels: { job: clockwork, instance: a, severity: critical }
            exp_annotations:
              summary: "The edge a cannot decide over 1% of its requests"
              runbook: docs/operating/runbook.md#clockworkedgefailing

  - name: fires for as long as an exception is open, but not once it is closed
    interval: 15s
    input_series:
      - series: clockwork_archive_open_exceptions{job="clockwork", instance="a"}
        values: 0x8 1x500
      - series: clockwork_archive_open_exceptions{job="clockwork-well", instance="b"}
        values: 0x8 7x4 0x500
    alert_rule_test:
      - { alertname: ClockworkExceptionsWaiting, eval_time: 1m, exp_alerts: [] }
      - alertname: ClockworkExceptionsWaiting
        eval_time: 2h
        exp_alerts:
          - exp_labels: { job: clockwork, severity: warning }
            exp_annotations:
              summary: "Messages or clearing rows could not be matched to purchases, and wait for a person"
              runbook: docs/operating/runbook.md#clockworkexceptionswaiting

  - name: fires when 30 days are left, but not for a year
    interval: 15s
    input_series:
      - series: clockwork_certificate_expiry_timestamp_seconds{job="clockwork", instance="a"}
        values: 2592120x80
      - series: clockwork_certificate_expiry_timestamp_seconds{job="clockwork", instance="b"}
        values: 31536000x80
    alert_rule_test:
      - { alertname: ClockworkCertificateExpiring, eval_time: 1m, exp_alerts: [] }
      - alertname: ClockworkCertificateExpiring
        eval_time: 3m
        exp_alerts:
          - exp_labels: { job: clockwork, instance: a, severity: warning }
            exp_annotations:
              summary: "The certificate of a has less than 30 days left"
              runbook: docs/operating/runbook.md#clockworkcertificateexpiring

  - name: fires for an edge's certificate too
    interval: 15s
    input_series:
      - series: clockwork_edge_certificate_expiry_timestamp_seconds{job="clockwork-edge", instance="a"}
        values: 2592120x80
    alert_rule_test:
      - alertname: ClockworkCertificateExpiring
        eval_time: 3m
        exp_alerts:
          - exp_labels: { job: clockwork-edge, instance: a, severity: warning }
            exp_annotations:
              summary: "The certificate of a has less than 30 days left"
              runbook: docs/operating/runbook.md#clockworkcertificateexpiring

  - name: fires for an archiver's certificate too
    interval: 15s
    input_series:
      - series: clockwork_archive_certificate_expiry_timestamp_seconds{job="clockwork-archive", instance="a"}
        values: 2592120x80
    alert_rule_test:
      - alertname: ClockworkCertificateExpiring
        eval_time: 3m
        exp_alerts:
          - exp_labels: { job: clockwork-archive, instance: a, severity: warning }
            exp_annotations:
              summary: "The certificate of a has less than 30 days left"
              runbook: docs/operating/runbook.md#clockworkcertificateexpiring

  - name: fires when faults stay, but not for a short drill
    interval: 15s
    input_series:
      - series: clockwork_faults_injected{job="clockwork", instance="a"}
        values: 1x80
      - series: clockwork_faults_injected{job="clockwork", instance="b"}
        values: 1x10 0x70
    alert_rule_test:
      - { alertname: ClockworkFaultsInjected, eval_time: 4m, exp_alerts: [] }
      - alertname: ClockworkFaultsInjected
        eval_time: 7m
        exp_alerts:
          - exp_labels: { job: clockwork, instance: a, severity: warning }
            exp_annotations:
              summary: "a is injecting faults"
              runbook: docs/operating/runbook.md#clockworkfaultsinjected
