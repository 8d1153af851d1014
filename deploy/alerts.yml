# Prometheus alert rules. They expect the nodes to be scraped as the job "leasehold".
groups:
  - name: leasehold
    rules:
      - alert: LeaseholdNodeDown
        expr: up{job="leasehold"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          description: "Restart it on its segment. If it will not return, run `leasehold forget`."
      - alert: LeaseholdNodeNotReady
        expr: leasehold_ready == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs but serves nobody."
          description: "Its membership has lapsed. Check its log and its route to etcd."
      - alert: LeaseholdEtcdUnreachable
        expr: leasehold_cluster_etcd_reachable == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach etcd."
          description: "Failover and repair stop until etcd is back."
      - alert: LeaseholdPutsRefused
        expr: rate(leasehold_puts_refused_total[5m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses puts."
          description: "`leasehold top` shows what holds its memory."
      - alert: LeaseholdMemoryAwaitsExpiry
        expr: leasehold_awaiting_expiry_bytes / leasehold_memory_bytes > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Unreleased leases hold over a quarter of {{ $labels.instance }}."
          description: "`leasehold stat` names the clients that do not release."
      - alert: LeaseholdMemoryKept
        expr: leasehold_kept_bytes / leasehold_memory_bytes > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Kept objects hold over 90% of {{ $labels.instance }}."
          description: "Readers are behind, or old objects were not removed. See `leasehold ls --long`."
      - alert: LeaseholdEvictsUnread
        expr: rate(leasehold_evicted_unread_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} evicts objects that nobody has read."
          description: "Put with reads= or keep= what must not be lost, or add memory."
      - alert: LeaseholdSlowRelease
        expr: histogram_quantile(0.99, rate(leasehold_release_to_free_seconds_bucket[5m])) > 0.005
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Releases take over 5 ms to free memory on {{ $labels.instance }}."
          description: "The node is short of processor time."
      - alert: LeaseholdCopiesMissing
        expr: max by (job) (leasehold_cluster_copies_missing) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Copies of {{ $value }} partitions are missing."
          description: "`leasehold stat` shows the repair."
      - alert: LeaseholdPartitionsInOneRack
        expr: max by (job) (leasehold_cluster_partitions_in_one_rack) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The loss of one rack could lose {{ $value }} partitions."
          description: "`leasehold stat` says why."
      - alert: LeaseholdRepairHasNoRoom
        expr: max by (job) (leasehold_cluster_partitions_no_room) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Repair has no room."
          description: "Add a node, or remove kept objects."
      - alert: LeaseholdPartitionsUnavailable
        expr: max by (job) (leasehold_cluster_partitions_unavailable) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Some keys wait for nodes that are down, or for an operator."
          description: "`leasehold stat` names the nodes to start or `forget`, or asks for `recover`."
      - alert: LeaseholdDataLost
        # Against the last count from over 15 minutes ago, however long every node has been down.
        expr: >
          max by (job) (leasehold_cluster_lost_partitions_total) > (
            last_over_time(max by (job) (leasehold_cluster_lost_partitions_total)[7d:5m] offset 15m)
            or min_over_time(max by (job) (leasehold_cluster_lost_partitions_total)[15m:1m]))
        labels: {severity: critical}
        annotations:
          summary: "Acknowledged objects were lost."
          description: "More nodes were lost at once than there are copies. Their keys are now misses."
      - alert: LeaseholdOnlyCopiesDown
        expr: >
          max by (job) (leasehold_cluster_single_partitions_unavailable
                        + leasehold_cluster_single_partitions_absent) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Values with one copy are on a node that is down or left out."
          description: "`leasehold stat` names it. Start it on its segment, or `forget` it."
      - alert: LeaseholdOnlyCopiesLost
        expr: >
          max by (job) (leasehold_cluster_lost_single_partitions_total) > (
            last_over_time(max by (job) (leasehold_cluster_lost_single_partitions_total)[7d:5m] offset 15m)
            or min_over_time(max by (job) (leasehold_cluster_lost_single_partitions_total)[15m:1m]))
        labels: {severity: warning}
        annotations:
          summary: "Jobs have gone on without some of their values with one copy."
          description: "Their node came back empty, or stayed away for its --rejoin-wait."
      - alert: LeaseholdSlowCopies
        expr: histogram_quantile(0.99, rate(leasehold_put_seconds_bucket{phase="copy"}[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Puts to {{ $labels.instance }} take over 1 s to reach their other copies."
          description: "It or a peer is short of network or processor time. See `leasehold top`."
      - alert: LeaseholdQueueItemsSetAside
        expr: sum by (job, queue) (leasehold_queue_set_aside) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} items of {{ $labels.queue }} failed at every delivery."
          description: "`leasehold queue take --set-aside` gives them."
      - alert: LeaseholdQueueItemsWait
        expr: max by (job, queue) (leasehold_queue_oldest_seconds) > 300
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Items of {{ $labels.queue }} have waited for over 5 minutes."
          description: "Its takers are behind, or have gone. If the job is over, run `leasehold queue clear`."
      - alert: LeaseholdQueueItemsUnfinished
        expr: >
          sum by (job, queue) (leasehold_queue_unfinished) > 0
          and sum by (job, queue) (leasehold_queue_ready + rate(leasehold_queue_done_total[5m])) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} items of {{ $labels.queue }} lack parts, and none is being finished."
          description: "The writers of some part have stopped. A `ttl` or `min_step` ends such items."
      - alert: LeaseholdQueueWastesItems
        expr: >
          sum by (job, queue) (rate(leasehold_queue_dropped_total[10m]) + rate(leasehold_queue_expired_total[10m]))
          > sum by (job, queue) (rate(leasehold_queue_done_total[10m]))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Most items of {{ $labels.queue }} are dropped or expire."
          description: "Its writers are too far ahead, or use old weights. Lower its `limit`."
