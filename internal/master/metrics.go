package master

import (
	"context"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

type metrics struct {
	registry    *prometheus.Registry
	lookupCount prometheus.Counter
}

func newMetrics(m *master) *metrics {
	lookupCount := prometheus.NewCounter(prometheus.CounterOpts{
		Name: "bellstore_master_lookups_total", Help: "Placement and address requests that this master answered, without the map stream.",
	})
	registry := prometheus.NewRegistry()
	registry.MustRegister(lookupCount, statusCollector{m})
	return &metrics{registry: registry, lookupCount: lookupCount}
}

// statusCollector exports the cluster's status. Only the leader does, so that sums count it once.
type statusCollector struct{ master *master }

// Describe sends nothing, which makes the collector unchecked: its metrics come and go with the leadership.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(output chan<- prometheus.Metric) {
	current, gauges := c.master.scheduler.Load(), gaugeWriter(output)
	gauges.writeGauge("is_leader", "1 on the leading master, and 0 on the others.", convertFlag(current != nil))
	if current == nil || !current.IsSettled() {
		return
	}
	if status, err := c.master.getLeaderStatus(current, context.Background(), &protocol.StatusRequest{}); err == nil {
		gauges.writeMasterGauges(status.MasterStatuses)
		gauges.writeVolumeGauges(status)
		gauges.writeBackupGauges(status.Backup)
		gauges.writeSiteGauges(status.Site)
		gauges.writeServerGauges(status)
		gauges.writeGauge("capacity_bytes", "Raw capacity of the file systems in service on live servers, each counted once.", status.CapacityBytes)
		gauges.writeGauge("free_bytes", "Raw free space of the file systems in service on live servers, each counted once.", status.FreeBytes)
		headroomBytes, capacityBytes := current.GetUsableSpace()
		gauges.writeGauge("usable_capacity_bytes", "Raw capacity that volumes can fill, each of which needs 14 servers.", capacityBytes)
		gauges.writeGauge("usable_free_bytes", "Raw space that new volumes can fill, without the reserves for seals, compactions and a repair.", headroomBytes)
	}
}

type gaugeWriter chan<- prometheus.Metric

func (w gaugeWriter) writeGauge(name, help string, value int64) {
	w <- prometheus.MustNewConstMetric(prometheus.NewDesc("bellstore_master_"+name, help, nil, nil), prometheus.GaugeValue, float64(value))
}

func (w gaugeWriter) writeCounts(name, help, label string, counts map[string]int) {
	description := prometheus.NewDesc("bellstore_master_"+name, help, []string{label}, nil)
	for labelValue, count := range counts {
		w <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(count), labelValue)
	}
}

func (w gaugeWriter) writeMasterGauges(masters []protocol.MasterStatus) {
	counts := map[string]int{string(protocol.RoleFollower): 0, string(protocol.RoleCatchingUp): 0, string(protocol.RoleDown): 0}
	for _, master := range masters {
		counts[string(master.Role)]++
	}
	w.writeCounts("masters", "Masters by their state, as the leader sees it.", "state", counts)
}

func (w gaugeWriter) writeVolumeGauges(status *protocol.ClusterStatus) {
	counts := &status.VolumeCounts
	w.writeCounts("volumes", "Volumes by state.", "state", map[string]int{
		clustermap.Writable.String(): counts.Writable, clustermap.Sealing.String(): counts.Sealing, clustermap.Sealed.String(): counts.Sealed,
	})
	countsByShards := map[string]int{}
	for shardCount, volumeCount := range counts.BySurvivingShards {
		countsByShards[strconv.Itoa(shardCount)] = volumeCount
	}
	w.writeCounts("sealed_volumes", "Sealed volumes by their number of intact shards on live servers.", "surviving_shards", countsByShards)
	w.writeGauge("incomplete_volumes", "Volumes with all shards whose index may lack photos.", int64(counts.Incomplete))
	w.writeGauge("volumes_that_may_lack_photos", "Volumes of any health with an unacknowledged loss of logs or shard blocks.", int64(counts.MayLackPhotos))
	w.writeGauge("degraded_volumes", "Readable volumes with reduced redundancy.", int64(counts.Degraded))
	w.writeGauge("unreadable_volumes", "Volumes with too few live members, shards or replicas.", int64(counts.Unreadable))
	w.writeGauge("stalled_volumes", "Volumes whose jobs or drops keep failing or cannot start.", int64(counts.Stalled))
	w.writeGauge("erasure_overdue_volumes", "Volumes that store deleted photos well after --max-garbage-age.", int64(counts.ErasureOverdue))
	w.writeGauge("scrub_overdue_volumes", "Volumes without a scrub for well over --scrub-interval.", int64(counts.ScrubOverdue))
	w.writeGauge("repair_remaining_bytes", "Bytes of the lost shards that remain to be rebuilt.", status.Repair.RemainingBytes)
	w.writeGauge("volumes_accepting_uploads", "Writable volumes with a quorum, three live replicas and space.", int64(counts.AcceptingUploads))
	w.writeGauge("failure_tolerance", "Further server failures that every volume survives.", int64(status.FailureTolerance))
	w.writeGauge("rack_dependent_volumes", "Volumes that the loss of one rack can make unreadable.", int64(status.Racks.DependentVolumeCount))
	w.writeGauge("rack_tolerance_attainable", "1 if the servers are in enough racks for every volume to survive the loss of one.", convertFlag(status.Racks.IsToleranceAttainable))
	w.writeGauge("volumes_of_unknown_size", "Volumes without a live shard or complete log, which the totals of needles and garbage omit.", int64(counts.UnknownSize))
	w.writeGauge("tasks", "Queued and running jobs.", int64(status.TaskCount))
	w.writeGauge("needles", "Stored photos, including deleted ones until compaction.", status.NeedleCount)
	w.writeGauge("needle_bytes", "Bytes of the stored photos, without redundancy.", status.NeedleBytes)
	w.writeGauge("garbage_bytes", "Bytes of deleted photos that compaction has not removed.", status.GarbageBytes)
}

func (w gaugeWriter) writeServerGauges(status *protocol.ClusterStatus) {
	counts := map[string]int{"live": 0}
	for _, fault := range protocol.ServerFaults {
		counts[string(fault)] = 0
	}
	for _, server := range status.Servers {
		if server.IsLive {
			counts["live"]++
		} else if server.Fault != "" {
			counts[string(server.Fault)]++
		}
	}
	w.writeCounts("servers", "Servers that are live, or unusable by their fault.", "state", counts)
	w.writeGauge("unusable_servers", "Servers with any fault that are not drained.", int64(len(status.ListUnusableServers())))
	w.writeGauge("failed_directories", "Data directories of running servers that are out of service.", int64(len(status.ListFailedDirectories())))
	w.writeGauge("cut_links", "Ordered pairs of live servers of which the first cannot call the second.", int64(status.CountCutLinks()))
}

func convertFlag(isSet bool) int64 {
	if isSet {
		return 1
	}
	return 0
}
