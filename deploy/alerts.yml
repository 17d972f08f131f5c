# Alert rules for Prometheus. Give each cluster's nodes, spares and routers a job of their own, whose name begins with "clockwork".
# Its voters, edges, archivers and backups may be in that job, or in other such jobs.
# Critical means that payments are failing, or that one more failure stops them with no way to fail over.
groups:
  - name: clockwork
    rules:
      - record: clockwork:role
        # A process that is down exports nothing, so its role is carried forward for as long as it is a target. One that has never
        # answered goes by the name of its job, as prometheus.yml has it.
        expr: |
          (
            group by (job, instance, role) (
              label_replace(clockwork_ready, "role", "ledger", "", "")
                or label_replace(clockwork_voter_chains, "role", "voter", "", "")
                or label_replace(clockwork_edge_ready, "role", "edge", "", "")
                or label_replace(clockwork_archive_complete_timestamp_seconds, "role", "archive", "", "")
                or label_replace(clockwork_backup_certificate_expiry_timestamp_seconds, "role", "backup", "", "")
            ) * time()
              or on (job, instance) topk by (job, instance) (1, last_over_time(clockwork:role[1d]))
              or on (job, instance) 0 * group by (job, instance, role) (
                label_replace(up{job=~"clockwork.*-(voter|edge|archive|backup)s?"}, "role", "$1", "job", ".*-(voter|edge|archive|backup)s?")
              )
          ) and on (job, instance) up

      - record: clockwork:serving_voter
        expr: clockwork_voter_chains unless clockwork_voter_chains_named < clockwork_voter_chains

      - alert: ClockworkNotServing
        # A job that has had only voters, edges, archivers or backups is no cluster, whatever its name.
        expr: |
          count by (job) (up{job=~"clockwork.*"})
            unless count by (job) (clockwork_ready * clockwork_entry_point == 1)
            unless (
              count by (job) (clockwork:role) unless count by (job) (clockwork:role{role="ledger"})
            )
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "No router takes requests"
          runbook: docs/operating/runbook.md#clockworknotserving

      - alert: ClockworkShardNotServing
        # A shard whose nodes are all down reports nothing, so this goes by the routers: none of them reaches it.
        expr: |
          count by (job, shard) (clockwork_router_shard_unreachable == 1)
            == on (job) group_left count by (job) (clockwork_router_unreachable_shards)
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "Shard {{ $labels.shard }} does not serve"
          runbook: docs/operating/runbook.md#clockworkshardnotserving

      - alert: ClockworkRouterCutOff
        expr: |
          count by (job, instance) (
            clockwork_router_shard_unreachable == 1
              unless on (job, shard) (
                count by (job, shard) (clockwork_router_shard_unreachable == 1)
                  == on (job) group_left count by (job) (clockwork_router_unreachable_shards)
              )
          )
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot reach a shard that others reach"
          runbook: docs/operating/runbook.md#clockworkroutercutoff

      - alert: ClockworkReplicasDisagree
        expr: count by (job, shard) (clockwork_node_info and on (job, instance) clockwork_state{state="diverged"} == 1)
        labels: { severity: critical }
        annotations:
          summary: "Replicas of shard {{ $labels.shard }} disagree, and it answers nothing more"
          runbook: docs/operating/runbook.md#clockworkreplicasdisagree

      - alert: ClockworkReplayDiffers
        expr: count by (job, instance) (clockwork_state{state="replay_differs"} == 1)
        labels: { severity: critical }
        annotations:
          summary: "The replay of {{ $labels.instance }} differs from what was answered"
          runbook: docs/operating/runbook.md#clockworkreplaydiffers

      - alert: ClockworkEpochStuck
        expr: count by (job, shard) (clockwork_node_info and on (job, instance) clockwork_stuck == 1)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "No next epoch of shard {{ $labels.shard }} can begin"
          runbook: docs/operating/runbook.md#clockworkepochstuck

      - alert: ClockworkRequestsFailing
        expr: |
          sum by (job) (rate(clockwork_answers_total{outcome=~"unavailable|overloaded|unknown|ledger_full"}[1m]))
            > 0.01 * sum by (job) (rate(clockwork_answers_total[1m]))
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Over 1% of requests are turned away or left unknown"
          runbook: docs/operating/runbook.md#clockworkrequestsfailing

      - alert: ClockworkArbiterDown
        expr: count by (job) (clockwork_arbiter_up == 0)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Nodes reach no quorum of voters, so a shard that lacks a replica stops"
          runbook: docs/operating/runbook.md#clockworkarbiterdown

      - alert: ClockworkVotersFew
        # A voter that is cut off, or that some record does not name, is as good as down.
        expr: |
          count by (job) (clockwork:role{role="voter"} unless on (job, instance) clockwork:serving_voter)
            >= ceil(count by (job) (clockwork:role{role="voter"}) / 2) - 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "So many voters are down that one more would end the quorum"
          runbook: docs/operating/runbook.md#clockworkvotersfew

      - alert: ClockworkVoterNotNamed
        expr: clockwork_voter_chains_named < clockwork_voter_chains or clockwork_voter_chains == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has yet to be named in every record, so it counts for less"
          runbook: docs/operating/runbook.md#clockworkvoternotnamed

      - alert: ClockworkNodeDown
        expr: up{job=~"clockwork.*"} == 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          runbook: docs/operating/runbook.md#clockworknodedown

      - alert: ClockworkShardShortOfReplicas
        expr: max by (job, shard) (clockwork_shard_replicas) < on (job) group_left max by (job) (clockwork_replicas)
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Shard {{ $labels.shard }} has fewer replicas than it should"
          runbook: docs/operating/runbook.md#clockworkshardshortofreplicas

      - alert: ClockworkReplicaLost
        expr: max by (job, shard) (clockwork_shard_lost_replicas) > 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "Shard {{ $labels.shard }} has given up a replica, so its older state has a copy fewer"
          runbook: docs/operating/runbook.md#clockworkreplicalost

      - alert: ClockworkSiteVital
        # A shard needs the site, or too few voters serve elsewhere, or no router serves elsewhere.
        expr: |
          max by (job, site, harm) (clockwork_site_vital) or label_replace(
            count by (job) (clockwork_site_info{role="voter"} and on (job, instance) clockwork:serving_voter)
              - on (job) group_right count by (job, site) (clockwork_site_info{role="voter"} and on (job, instance) clockwork:serving_voter)
              < on (job) group_left max by (job) (clockwork_voter_quorum)
            or count by (job, site) (clockwork_site_info{role="router"} and on (job, instance) clockwork_ready == 1)
              == on (job) group_left count by (job) (clockwork_site_info{role="router"} and on (job, instance) clockwork_ready == 1),
            "harm", "stop payments", "", "")
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Losing site {{ $labels.site }} would now {{ $labels.harm }}"
          runbook: docs/operating/runbook.md#clockworksitevital

      - alert: ClockworkPathPoor
        expr: clockwork_path_poor == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The path between {{ $labels.instance }} and {{ $labels.peer }} is poor"
          runbook: docs/operating/runbook.md#clockworkpathpoor

      - alert: ClockworkNoSpareLeft
        expr: >
          (min by (job, shard) (clockwork_shard_standbys and on (job, instance) clockwork_ready == 1)
            or max by (job, shard) (clockwork_shard_standbys)) == 0
          and on (job) max by (job) (clockwork_spares) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No spare stands by for shard {{ $labels.shard }}, so the next failure stops it"
          runbook: docs/operating/runbook.md#clockworknospareleft

      - alert: ClockworkWitnessFilling
        expr: clockwork_witness_log_fullness_ratio > 0.7
        for: 5s
        labels: { severity: critical }
        annotations:
          summary: "A witness's log on {{ $labels.instance }} is over 70% full"
          runbook: docs/operating/runbook.md#clockworkwitnessfilling

      - alert: ClockworkRejoinSlow
        expr: clockwork_state{state="joining"} == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has been joining for 15 minutes"
          runbook: docs/operating/runbook.md#clockworkrejoinslow

      - alert: ClockworkNodeUnhealthy
        expr: clockwork_unhealthy == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is unhealthy: {{ $labels.reason }}"
          runbook: docs/operating/runbook.md#clockworknodeunhealthy

      - alert: ClockworkEpochsFlapping
        expr: count by (job, shard) (clockwork_node_info and on (job, instance) increase(clockwork_seals_total[10m]) > 20)
        labels: { severity: warning }
        annotations:
          summary: "The members of shard {{ $labels.shard }} keep changing"
          runbook: docs/operating/runbook.md#clockworkepochsflapping

      - alert: ClockworkAnswersSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(clockwork_answer_seconds_bucket[1m]))) > 0.01
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The p99 of answers is over 10 ms"
          runbook: docs/operating/runbook.md#clockworkanswersslow

      - alert: ClockworkSyncsSlow
        expr: histogram_quantile(0.99, rate(clockwork_sync_seconds_bucket[1m])) > 0.008
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The p99 of syncs on {{ $labels.instance }} is over 8 ms"
          runbook: docs/operating/runbook.md#clockworksyncsslow

      - alert: ClockworkSlotsLate
        expr: rate(clockwork_slots_late_total[1m]) > 0.05 * rate(clockwork_slots_closed_total[1m])
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} closes over 5% of its slots late"
          runbook: docs/operating/runbook.md#clockworkslotslate

      - alert: ClockworkClockSkewed
        expr: abs(clockwork_skew_seconds) > clockwork_skew_bound_seconds
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} sees a slot clock outside the skew bound"
          runbook: docs/operating/runbook.md#clockworkclockskewed

      - alert: ClockworkLedgerTimeOff
        expr: abs(clockwork_ledger_time_lead_seconds) > 2
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "ledger time is over 2 s from the wall clock of {{ $labels.instance }}"
          runbook: docs/operating/runbook.md#clockworkledgertimeoff

      - alert: ClockworkTimeGap
        # A smaller gap has closed by itself before anybody could act.
        expr: abs(clockwork_time_gap_seconds) > 60
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "most wall clocks of the shard on {{ $labels.instance }} are over a minute from ledger time"
          runbook: docs/operating/runbook.md#clockworktimegap

      - alert: ClockworkLossesBeyondBound
        expr: rate(clockwork_losses_beyond_bound_total[1m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps losing runs of frames"
          runbook: docs/operating/runbook.md#clockworklossesbeyondbound

      - alert: ClockworkIdMemoryShort
        # A memory that fills within one retry window, as a new cluster's can, may forget nothing until that is over.
        # Its retention is then +Inf or grows by a second each second, and the refusals are the only sign.
        expr: |
          clockwork_id_retention_seconds < 1.1 * clockwork_retry_window_seconds
            or rate(clockwork_id_memory_refusals_total[1m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has barely the memory for one retry window"
          runbook: docs/operating/runbook.md#clockworkidmemoryshort

      - alert: ClockworkTransferStuck
        expr: clockwork_transfer_oldest_seconds > 60
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has a transfer that has been in transit for over a minute"
          runbook: docs/operating/runbook.md#clockworktransferstuck

      - alert: ClockworkTransferVerdictLost
        # The counter starts with the process, which may well settle the transfer before it is first scraped.
        expr: clockwork_transfer_verdicts_lost_total > 0 unless clockwork_transfer_verdicts_lost_total offset 1h == clockwork_transfer_verdicts_lost_total
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has ended a transfer without knowing whether its payee got the money"
          runbook: docs/operating/runbook.md#clockworktransferverdictlost

      - alert: ClockworkAccountMemoryShort
        expr: clockwork_account_memory_bytes > 0.9 * clockwork_account_memory_limit_bytes or clockwork_holds > 0.9 * clockwork_holds_limit
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has used over 90% of account_memory, or of its part for holds"
          runbook: docs/operating/runbook.md#clockworkaccountmemoryshort

      - alert: ClockworkLogFilling
        expr: clockwork_log_fullness_ratio > 0.7
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The log of {{ $labels.instance }} is over 70% full"
          runbook: docs/operating/runbook.md#clockworklogfilling

      - alert: ClockworkDiskFilling
        # A full disk stops the node, so a disk counts as full until the node says otherwise.
        expr: |
          clockwork_disk_available_bytes < 0.1 * clockwork_disk_size_bytes
            or (up == 0 and on (job, instance) ALERTS{alertname="ClockworkDiskFilling"})
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} is over 90% full"
          runbook: docs/operating/runbook.md#clockworkdiskfilling

      - alert: ClockworkCorruptionFound
        # What a node finds as it starts is counted before the first scrape, so that may show as no increase.
        expr: |
          increase(clockwork_corruption_found_total[1h]) > 0
            or (clockwork_corruption_found_total > 0 and clockwork_uptime_seconds < 3600)
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found corruption on its disk"
          runbook: docs/operating/runbook.md#clockworkcorruptionfound

      - alert: ClockworkFeedHasGap
        expr: clockwork_feed_has_gap == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Changes are missing from the feed of {{ $labels.instance }}"
          runbook: docs/operating/runbook.md#clockworkfeedhasgap

      - alert: ClockworkFeedUnarchived
        expr: clockwork_feed_unarchived_ratio > 0.25
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} will refuse payments unless the archive catches up"
          runbook: docs/operating/runbook.md#clockworkfeedunarchived

      - alert: ClockworkFeedIsShort
        expr: clockwork_feed_is_short == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} lacks a part of the feed, so its shard is short of a copy"
          runbook: docs/operating/runbook.md#clockworkfeedisshort

      - alert: ClockworkNoArchiver
        expr: count by (job) (clockwork:role{role="archive"}) unless count by (job) (clockwork_archive_complete_timestamp_seconds)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No archiver runs, so payments stop once the feed is full"
          runbook: docs/operating/runbook.md#clockworknoarchiver

      - alert: ClockworkArchiveBehind
        expr: time() - max by (job) (clockwork_archive_complete_timestamp_seconds) > 120
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The archive is over two minutes behind, or cannot be read"
          runbook: docs/operating/runbook.md#clockworkarchivebehind

      - alert: ClockworkArchiveDamaged
        expr: max by (job) (clockwork_archive_broken_files) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The archive has a missing or damaged file that has not been written again"
          runbook: docs/operating/runbook.md#clockworkarchivedamaged

      - alert: ClockworkBackupBehind
        # Nodes repeat what the follower last told them, and so show its age. A follower that is down shows nothing in its own job.
        expr: |
          time() - max by (job) (clockwork_backup_restorable_timestamp_seconds) > 30
            or count by (job) (clockwork:role{role="backup"}) unless count by (job) (clockwork_backup_restorable_timestamp_seconds)
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "The continuous backup is over 30 s behind, or its follower is down"
          runbook: docs/operating/runbook.md#clockworkbackupbehind

      - alert: ClockworkBackupGap
        expr: time() - max by (job) (clockwork_backup_gap_timestamp_seconds > 0) < 3600
        labels: { severity: warning }
        annotations:
          summary: "The backup has a gap that ended or was found in the last hour"
          runbook: docs/operating/runbook.md#clockworkbackupgap

      - alert: ClockworkNoEdgeReady
        expr: count by (job) (clockwork:role{role="edge"}) unless count by (job) (clockwork_edge_ready == 1)
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "No edge takes callers"
          runbook: docs/operating/runbook.md#clockworknoedgeready

      - alert: ClockworkEdgeNotReady
        expr: clockwork_edge_ready == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The edge {{ $labels.instance }} is not ready"
          runbook: docs/operating/runbook.md#clockworkedgenotready

      - alert: ClockworkEdgeFailing
        expr: |
          sum by (job, instance) (rate(clockwork_edge_answers_total{outcome=~"unknown|archive_behind|archive_damaged|wrong_card_key"}[1m]))
            > 0.01 * sum by (job, instance) (rate(clockwork_edge_answers_total[1m]))
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The edge {{ $labels.instance }} cannot decide over 1% of its requests"
          runbook: docs/operating/runbook.md#clockworkedgefailing

      - alert: ClockworkExceptionsWaiting
        expr: max by (job) (clockwork_archive_open_exceptions) > 0
        labels: { severity: warning }
        annotations:
          summary: "Messages or clearing rows could not be matched to purchases, and wait for a person"
          runbook: docs/operating/runbook.md#clockworkexceptionswaiting

      - alert: ClockworkCertificateExpiring
        expr: |
          (
            clockwork_certificate_expiry_timestamp_seconds or clockwork_voter_certificate_expiry_timestamp_seconds
              or clockwork_edge_certificate_expiry_timestamp_seconds or clockwork_archive_certificate_expiry_timestamp_seconds
              or clockwork_backup_certificate_expiry_timestamp_seconds
          ) - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} has less than 30 days left"
          runbook: docs/operating/runbook.md#clockworkcertificateexpiring

      - alert: ClockworkFaultsInjected
        expr: clockwork_faults_injected == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is injecting faults"
          runbook: docs/operating/runbook.md#clockworkfaultsinjected
