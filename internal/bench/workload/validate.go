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
	// MaxReaderCount bounds the logical clients.
	MaxReaderCount = 1 << 20
	// MaxRate bounds the operations per second.
	MaxRate = 1e7

	maxServerCount = 1000
	maxVolumeMiB   = 1 << 20
	maxPhotoCount  = 1 << 30
	maxPhotoBytes  = 1 << 30
	maxWeight      = 1e9
	maxExponent    = 10
	// maxLoadFraction allows overload runs.
	maxLoadFraction = 10
	maxSeconds      = 24 * 60 * 60
)

// ProblemList collects every invalid value, so that one run reports them all.
type ProblemList []error

// CheckCondition adds the formatted problem unless condition holds.
func (p *ProblemList) CheckCondition(condition bool, format string, arguments ...any) {
	if !condition {
		*p = append(*p, fmt.Errorf(format, arguments...))
	}
}

// CheckChoice adds a problem unless value is one of choices.
func (p *ProblemList) CheckChoice(name, value string, choices ...string) {
	p.CheckCondition(slices.Contains(choices, value), "%s is %q, expected one of %s", name, value, strings.Join(choices, ", "))
}

// CheckRange adds a problem unless value is within the inclusive range.
func CheckRange[T cmp.Ordered](p *ProblemList, name string, value, minimum, maximum T) {
	p.CheckCondition(minimum <= value && value <= maximum, "%s is %v, expected %v to %v", name, value, minimum, maximum)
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
	p := &ProblemList{}
	CheckRange(p, "cluster.servers", w.Cluster.ServerCount, clustermap.ShardCount, maxServerCount)
	CheckRange(p, "cluster.racks", w.Cluster.RackCount, 1, w.Cluster.ServerCount)
	CheckRange(p, "cluster.volume_mib", w.Cluster.VolumeMiB, 1, maxVolumeMiB)
	CheckRange(p, "cluster.repair_delay_s", w.Cluster.RepairDelay, 0, maxSeconds)
	CheckRange(p, "cluster.cache_fraction", w.Cluster.CacheFraction, 0, 1)
	CheckRange(p, "cluster.cores", w.Cluster.CoreCount, 0, math.MaxInt)
	CheckRange(p, "cluster.page_cache_mib", w.Cluster.PageCacheMiB, 0, maxVolumeMiB)
	CheckRange(p, "cluster.disk_reads_per_s", w.Cluster.DiskReadRate, 0, MaxRate)

	CheckRange(p, "the length of background", len(w.Background), 0, maxStreamCount)
	w.Dataset.validate(p, "dataset")
	CheckRange(p, "preparation.upload_count", w.Preparation.UploadCount, 0, maxPhotoCount)
	CheckRange(p, "preparation.delete_count", w.Preparation.DeleteCount, 0, w.Dataset.PhotoCount)
	for index, stream := range w.Background {
		w.validateStream(p, fmt.Sprintf("background[%d].", index), stream)
	}
	w.validateTraffic(p)
	for index := range w.Faults {
		w.validateFault(p, w.Faults[index], w.Faults[:index])
	}

	CheckRange(p, "expect.max_total_photo_bytes", w.Expect.MaxTotalPhotoBytes, 0, math.MaxInt64)
	CheckRange(p, "expect.max_deleted_fraction", w.Expect.MaxDeletedFraction, 0, 1)
	CheckRange(p, "expect.window_s", w.Expect.WindowSeconds, 1, maxSeconds)
	CheckRange(p, "expect.max_window_read_p99_ms", w.Expect.MaxWindowP99Milliseconds, 0, 1000*maxSeconds)
	CheckRange(p, "expect.max_relocation_read_ms", w.Expect.MaxReadMilliseconds, 0.001, 1000*maxSeconds)
	return errors.Join(*p...)
}

func (d *Dataset) applyDefaults() {
	if d.Sizes == nil {
		d.Sizes = DefaultSizes
	}
}

func (d *Dataset) validate(p *ProblemList, name string) {
	CheckRange(p, name+".image_count", d.PhotoCount, 1, maxPhotoCount)
	p.CheckCondition(slices.ContainsFunc(d.Sizes, func(size SizeRange) bool { return size.Weight > 0 }), "%s.sizes needs a range with a positive weight", name)
	for index, size := range d.Sizes {
		prefix := fmt.Sprintf("%s.sizes[%d].", name, index)
		CheckRange(p, prefix+"weight", size.Weight, 0, maxWeight)
		CheckRange(p, prefix+"min_bytes", size.MinBytes, 1, maxPhotoBytes)
		CheckRange(p, prefix+"max_bytes", size.MaxBytes, size.MinBytes, maxPhotoBytes)
	}
}

func checkLoad(p *ProblemList, prefix string, loadFraction, rate float64, concurrency int) {
	CheckRange(p, prefix+"load_fraction_of_healthy_peak", loadFraction, 0, maxLoadFraction)
	CheckRange(p, prefix+"rate_per_s", rate, 0, MaxRate)
	CheckRange(p, prefix+"closed_loop_concurrency", concurrency, 0, MaxConcurrency)
	loads := slices.DeleteFunc([]float64{loadFraction, rate, float64(concurrency)}, func(load float64) bool { return load == 0 })
	p.CheckCondition(len(loads) == 1, "%s needs exactly one of load_fraction_of_healthy_peak, rate_per_s and closed_loop_concurrency", strings.TrimSuffix(prefix, "."))
}

func (w *Workload) validateTraffic(p *ProblemList) {
	traffic, popularity := w.Traffic, w.Traffic.Popularity
	CheckRange(p, "traffic.duration_s", traffic.Duration, 0.1, maxSeconds)
	CheckRange(p, "traffic.min_duration_s", traffic.MinDuration, 0, traffic.Duration)
	p.CheckCondition(traffic.MinDuration == 0 || len(w.Background) == 0, "traffic.min_duration_s cannot be combined with background")
	CheckRange(p, "traffic.warm_up_s", traffic.WarmUp, 0.1, maxSeconds)
	CheckRange(p, "traffic.readers", traffic.ReaderCount, 1, MaxReaderCount)
	p.CheckChoice("traffic.interface", traffic.Interface, InterfaceClient, InterfaceHTTP)
	checkLoad(p, "traffic.", traffic.LoadFraction, traffic.Rate, traffic.Concurrency)
	CheckRange(p, "traffic.read_weight", traffic.ReadWeight, 0, maxWeight)
	CheckRange(p, "traffic.upload_weight", traffic.UploadWeight, 0, maxWeight)
	CheckRange(p, "traffic.delete_weight", traffic.DeleteWeight, 0, maxWeight)
	p.CheckCondition(traffic.ReadWeight+traffic.UploadWeight+traffic.DeleteWeight > 0, "traffic needs a positive read_weight, upload_weight or delete_weight")
	CheckRange(p, "traffic.range_read_fraction", traffic.RangeReadFraction, 0, 1)

	p.CheckChoice("traffic.popularity.kind", popularity.Kind, Zipf, Uniform, Recency, Hotspot)
	CheckRange(p, "traffic.popularity.exponent", popularity.Exponent, 0, maxExponent)
	CheckRange(p, "traffic.popularity.hot_keys", popularity.HotKeyCount, 0, w.Dataset.PhotoCount)
	CheckRange(p, "traffic.popularity.hot_share", popularity.HotShare, 0, 1)
	p.CheckCondition(popularity.Kind != Hotspot || popularity.HotKeyCount > 0, "traffic.popularity.kind hotspot needs a positive hot_keys")
}

func (w *Workload) validateFault(p *ProblemList, fault Fault, earlierFaults []Fault) {
	prefix := fmt.Sprintf("fault at %v s: ", fault.Offset)
	CheckRange(p, prefix+"at_s", fault.Offset, 0, w.Traffic.Duration)
	p.CheckChoice(prefix+"action", fault.Action, Kill, Restart, RestartNewAddress, SwapAddresses, Pause, Resume,
		WipeDisk, SnapshotDisk, RestoreDisk, CorruptShard, MoveShards, KillMaster, RestartMaster, Seal, Compact, Scrub, AwaitRepair)
	p.CheckChoice(prefix+"select", cmp.Or(fault.Selector, SelectRandom), SelectRandom, SelectRack, SelectHottest, SelectPrevious)
	CheckRange(p, prefix+"count", fault.Count, 0, w.Cluster.ServerCount)
	CheckRange(p, prefix+"fraction", fault.Fraction, 0, 1)
	p.CheckCondition((fault.Fraction != 0) == (fault.Action == MoveShards), "%sfraction is required by move_pieces and allowed nowhere else", prefix)
	p.CheckCondition(fault.Action != SwapAddresses || fault.Count != 1, "%sswap_addresses needs a count of at least 2", prefix)
	p.CheckCondition(fault.Selector != SelectHottest || fault.Count <= clustermap.ShardCount,
		"%scount is %d, but a volume has %d holders", prefix, fault.Count, clustermap.ShardCount)
	p.CheckCondition(fault.Selector != SelectPrevious || slices.ContainsFunc(earlierFaults, Fault.IsServerFault),
		"%sselect previous needs an earlier server fault", prefix)
	p.CheckCondition(fault.Action != RestoreDisk || slices.ContainsFunc(earlierFaults, func(f Fault) bool { return f.Action == SnapshotDisk }),
		"%srestore_disk needs an earlier snapshot_disk", prefix)
}
