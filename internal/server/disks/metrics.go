package disks

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func describeMetric(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("bellstore_disk_"+name, help, append([]string{"path", "role"}, labels...), nil)
}

var (
	stateMetric      = describeMetric("state", "1 for the state of the directory: active, filling, draining, drained or failed.", "state")
	capacityMetric   = describeMetric("capacity_bytes", "Capacity of the file system of the directory, or 0 if it is out of service.")
	freeMetric       = describeMetric("free_bytes", "Free space of the file system of the directory.")
	shardCountMetric = describeMetric("shards", "Shard files in the directory.")
	shardBytesMetric = describeMetric("shard_bytes", "Size of the shard files in the directory.")
	logCountMetric   = describeMetric("logs", "Needle logs in the directory.")
	stalledMetric    = describeMetric("stalled", "1 while the disk has completed no read for seconds.")
	ioErrorMetric    = describeMetric("io_errors_total", "Errors that may have come from the disk, since it entered service.")
)

type collector struct{ service *Service }

// Describe implements prometheus.Collector.
func (c collector) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(c, descriptions)
}

// Collect implements prometheus.Collector. It does no I/O.
func (c collector) Collect(metrics chan<- prometheus.Metric) {
	for _, status := range c.service.listStatuses(c.service.Node.Directories.ListAll()...) {
		collectStatus(metrics, status)
	}
}

func collectStatus(metrics chan<- prometheus.Metric, status protocol.DiskStatus) {
	path := strings.ToValidUTF8(status.Path, "\uFFFD") // A label must be valid UTF-8.
	var stalledValue int64
	if status.IsStalled {
		stalledValue = 1
	}
	for description, value := range map[*prometheus.Desc]int64{
		capacityMetric: status.CapacityBytes, freeMetric: status.FreeBytes, shardCountMetric: int64(status.ShardCount),
		shardBytesMetric: status.ShardBytes, logCountMetric: int64(status.LogCount), stalledMetric: stalledValue,
	} {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value), path, status.Role)
	}
	metrics <- prometheus.MustNewConstMetric(stateMetric, prometheus.GaugeValue, 1, path, status.Role, string(status.State))
	metrics <- prometheus.MustNewConstMetric(ioErrorMetric, prometheus.CounterValue, float64(status.IOErrorCount), path, status.Role)
}
