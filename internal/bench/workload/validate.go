package workload

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

const (
	// MaxConcurrency bounds the operations that one driver has in flight.
	MaxConcurrency = 1 << 16

	maxServerCount = 1000
	maxVolumeMiB   = 1 << 20
	maxPhotoCount  = 1 << 30
	maxPhotoBytes  = 1 << 30
	maxReaderCount = 1 << 20
	maxRate        = 1e7
	maxWeight      = 1e9
	maxExponent    = 10
	// maxLoadFraction allows overload runs.
	maxLoadFraction = 10
	maxSeconds      = 24 * 60 * 60
)

// problemList collects every invalid value, so that one run reports them all.
type problemList []error

func (p *problemList) checkCondition(condition bool, format string, arguments ...any) {
	if !condition {
		*p = append(*p, fmt.Errorf(format, arguments...))
	}
}

func (p *problemList) checkChoice(name, value string, choices ...string) {
	p.checkCondition(slices.Contains(choices, value), "%s is %q, expected one of %s", name, value, strings.Join(choices, ", "))
}

func checkRange[T cmp.Ordered](p *problemList, name string, value, minimum, maximum T) {
	p.checkCondition(minimum <= value && value <= maximum, "%s is %v, expected %v to %v", name, value, minimum, maximum)
}

func (w *Workload) normalizeFaults() {
	slices.SortStableFunc(w.Faults, func(a, b Fault) int { return cmp.Compare(a.Offset, b.Offset) })
	for index := range w.Faults {
		fault := &w.Faults[index]
		if !fault.IsServerFault() {
			continue
		}
		if fault.Action == Resume || fault.Action == RestoreDisk {
			fault.Selector = cmp.Or(fault.Selector, SelectPrevious)
		}
		fault.Selector = cmp.Or(fault.Selector, SelectRandom)
		if fault.Count == 0 && (fault.Selector == SelectRandom || fault.Selector == SelectHottest) {
			fault.Count = 1
			if fault.Action == SwapAddresses {
				fault.Count = 2
			}
		}
	}
}

func (w *Workload) validate() error {
	p := &problemList{}
	checkRange(p, "cluster.servers", w.Cluster.ServerCount, clustermap.ShardCount, maxServerCount)
	checkRange(p, "cluster.racks", w.Cluster.RackCount, 1, w.Cluster.ServerCount)
	checkRange(p, "cluster.volume_mib", w.Cluster.VolumeMiB, 1, maxVolumeMiB)
	checkRange(p, "cluster.repair_delay_s", w.Cluster.RepairDelay, 0, maxSeconds)

	checkRange(p, "dataset.image_count", w.Dataset.PhotoCount, 1, maxPhotoCount)
	p.checkCondition(slices.ContainsFunc(w.Dataset.Sizes, func(size SizeRange) bool { return size.Weight > 0 }), "dataset.sizes needs a range with a positive weight")
	for index, size := range w.Dataset.Sizes {
		prefix := fmt.Sprintf("dataset.sizes[%d].", index)
		checkRange(p, prefix+"weight", size.Weight, 0, maxWeight)
		checkRange(p, prefix+"min_bytes", size.MinBytes, 1, maxPhotoBytes)
		checkRange(p, prefix+"max_bytes", size.MaxBytes, size.MinBytes, maxPhotoBytes)
	}

	w.validateTraffic(p)
	for index := range w.Faults {
		w.validateFault(p, w.Faults[index], w.Faults[:index])
	}

	checkRange(p, "expect.max_total_photo_bytes", w.Expect.MaxTotalPhotoBytes, 0, math.MaxInt64)
	checkRange(p, "expect.max_deleted_fraction", w.Expect.MaxDeletedFraction, 0, 1)
	checkRange(p, "expect.window_s", w.Expect.WindowSeconds, 1, maxSeconds)
	checkRange(p, "expect.max_window_read_p99_ms", w.Expect.MaxWindowP99Milliseconds, 0, 1000*maxSeconds)
	checkRange(p, "expect.max_relocation_read_ms", w.Expect.MaxReadMilliseconds, 0.001, 1000*maxSeconds)
	return errors.Join(*p...)
}

func (w *Workload) validateTraffic(p *problemList) {
	traffic, popularity := w.Traffic, w.Traffic.Popularity
	checkRange(p, "traffic.duration_s", traffic.Duration, 0.1, maxSeconds)
	checkRange(p, "traffic.readers", traffic.ReaderCount, 1, maxReaderCount)
	p.checkChoice("traffic.interface", traffic.Interface, InterfaceClient, InterfaceHTTP)
	checkRange(p, "traffic.load_fraction_of_healthy_peak", traffic.LoadFraction, 0, maxLoadFraction)
	checkRange(p, "traffic.rate_per_s", traffic.Rate, 0, maxRate)
	checkRange(p, "traffic.closed_loop_concurrency", traffic.Concurrency, 0, MaxConcurrency)
	loads := slices.DeleteFunc([]float64{traffic.LoadFraction, traffic.Rate, float64(traffic.Concurrency)}, func(load float64) bool { return load == 0 })
	p.checkCondition(len(loads) == 1, "traffic needs exactly one of load_fraction_of_healthy_peak, rate_per_s and closed_loop_concurrency")
	checkRange(p, "traffic.read_weight", traffic.ReadWeight, 0, maxWeight)
	checkRange(p, "traffic.upload_weight", traffic.UploadWeight, 0, maxWeight)
	checkRange(p, "traffic.delete_weight", traffic.DeleteWeight, 0, maxWeight)
	p.checkCondition(traffic.ReadWeight+traffic.UploadWeight+traffic.DeleteWeight > 0, "traffic needs a positive read_weight, upload_weight or delete_weight")
	checkRange(p, "traffic.range_read_fraction", traffic.RangeReadFraction, 0, 1)

	p.checkChoice("traffic.popularity.kind", popularity.Kind, Zipf, Uniform, Recency, Hotspot)
	checkRange(p, "traffic.popularity.exponent", popularity.Exponent, 0, maxExponent)
	checkRange(p, "traffic.popularity.hot_keys", popularity.HotKeyCount, 0, w.Dataset.PhotoCount)
	checkRange(p, "traffic.popularity.hot_share", popularity.HotShare, 0, 1)
	p.checkCondition(popularity.Kind != Hotspot || popularity.HotKeyCount > 0, "traffic.popularity.kind hotspot needs a positive hot_keys")
}

func (w *Workload) validateFault(p *problemList, fault Fault, earlierFaults []Fault) {
	prefix := fmt.Sprintf("fault at %v s: ", fault.Offset)
	checkRange(p, prefix+"at_s", fault.Offset, 0, w.Traffic.Duration)
	p.checkChoice(prefix+"action", fault.Action, Kill, Restart, RestartNewAddress, SwapAddresses, Pause, Resume,
		WipeDisk, SnapshotDisk, RestoreDisk, CorruptShard, MoveShards, KillMaster, RestartMaster)
	p.checkChoice(prefix+"select", cmp.Or(fault.Selector, SelectRandom), SelectRandom, SelectRack, SelectHottest, SelectPrevious)
	checkRange(p, prefix+"count", fault.Count, 0, w.Cluster.ServerCount)
	checkRange(p, prefix+"fraction", fault.Fraction, 0, 1)
	p.checkCondition((fault.Fraction != 0) == (fault.Action == MoveShards), "%sfraction is required by move_pieces and allowed nowhere else", prefix)
	p.checkCondition(fault.Action != SwapAddresses || fault.Count != 1, "%sswap_addresses needs a count of at least 2", prefix)
	p.checkCondition(fault.Selector != SelectHottest || fault.Count <= clustermap.ShardCount,
		"%scount is %d, but a volume has %d holders", prefix, fault.Count, clustermap.ShardCount)
	p.checkCondition(fault.Selector != SelectPrevious || slices.ContainsFunc(earlierFaults, Fault.IsServerFault),
		"%sselect previous needs an earlier server fault", prefix)
	p.checkCondition(fault.Action != RestoreDisk || slices.ContainsFunc(earlierFaults, func(f Fault) bool { return f.Action == SnapshotDisk }),
		"%srestore_disk needs an earlier snapshot_disk", prefix)
}
