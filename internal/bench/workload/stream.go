package workload

import "cmp"

const maxStreamCount = 8

// The operations of a Stream.
const (
	StreamRead          = "read"
	StreamUpload        = "upload"
	StreamDelete        = "delete"
	StreamUnknownRead   = "read_unknown_volume"
	StreamStalledRead   = "stalled_read"
	StreamStalledUpload = "stalled_upload"
)

// Stream repeats one operation beside the traffic. Its failures and its latency break no promise.
type Stream struct {
	Operation string  `json:"operation"`
	Offset    Seconds `json:"at_s"`
	// Duration defaults to the rest of the traffic.
	Duration      Seconds `json:"duration_s"`
	Interface     string  `json:"interface"`
	UsesOneServer bool    `json:"one_server"`
	// Dataset holds the stream's own photos. Without it, a stream reads those of the traffic.
	Dataset *Dataset `json:"dataset"`

	// Exactly one of these is positive. LoadFraction includes the rate of the traffic.
	LoadFraction float64 `json:"load_fraction_of_healthy_peak"`
	Rate         float64 `json:"rate_per_s"`
	Concurrency  int     `json:"closed_loop_concurrency"`
}

func (w *Workload) normalizeStreams() {
	for index := range w.Background {
		stream := &w.Background[index]
		stream.Duration = cmp.Or(stream.Duration, w.Traffic.Duration-stream.Offset)
		stream.Interface = cmp.Or(stream.Interface, w.Traffic.Interface)
		if stream.Dataset != nil {
			stream.Dataset.applyDefaults()
		}
	}
}

func (w *Workload) validateStream(p *ProblemList, prefix string, stream Stream) {
	p.CheckChoice(prefix+"operation", stream.Operation, StreamRead, StreamUpload, StreamDelete, StreamUnknownRead, StreamStalledRead, StreamStalledUpload)
	p.CheckChoice(prefix+"interface", stream.Interface, InterfaceClient, InterfaceHTTP)
	CheckRange(p, prefix+"at_s", stream.Offset, 0, w.Traffic.Duration)
	CheckRange(p, prefix+"duration_s", stream.Duration, 0.1, w.Traffic.Duration-stream.Offset)
	checkLoad(p, prefix, stream.LoadFraction, stream.Rate, stream.Concurrency)
	p.CheckCondition(stream.LoadFraction == 0 || w.Traffic.LoadFraction > 0 && stream.LoadFraction > w.Traffic.LoadFraction,
		"%sload_fraction_of_healthy_peak needs a lower, positive value of that field in traffic", prefix)
	if stream.Dataset != nil {
		stream.Dataset.validate(p, prefix+"dataset")
	} else {
		p.CheckCondition(stream.Operation != StreamUpload && stream.Operation != StreamDelete, "%sdataset is required by operation %s", prefix, stream.Operation)
	}
}
