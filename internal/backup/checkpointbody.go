package backup

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

type checkpointBody struct {
	Owner clustermap.ClusterID `cbor:"1,keyasint"`
	// The times are in Unix milliseconds, or zero.
	CoveredTime  int64                         `cbor:"2,keyasint,omitempty"`
	ListName     string                        `cbor:"3,keyasint,omitempty"`
	ChangesName  string                        `cbor:"4,keyasint,omitempty"`
	Session      uint64                        `cbor:"5,keyasint,omitempty"`
	RestoreTimes map[clustermap.VolumeID]int64 `cbor:"9,keyasint,omitempty"`
	// The fields below are omitted if CoveredTime implies them.
	CommonCoveredTime int64                         `cbor:"6,keyasint,omitempty"`
	LaggingTimes      map[clustermap.VolumeID]int64 `cbor:"7,keyasint,omitempty"`
	HasFirstCopy      bool                          `cbor:"8,keyasint,omitempty"`
}

func encodeTime(value time.Time) int64 {
	if value.IsZero() {
		return 0
	}
	return value.UnixMilli()
}

func decodeTime(milliseconds int64) time.Time {
	if milliseconds == 0 {
		return time.Time{}
	}
	return time.UnixMilli(milliseconds)
}

func convertValues[From, To any](values map[clustermap.VolumeID]From, convert func(From) To) map[clustermap.VolumeID]To {
	converted := make(map[clustermap.VolumeID]To, len(values))
	for volume, value := range values {
		converted[volume] = convert(value)
	}
	return converted
}

func (c *Checkpoint) encodeBody() checkpointBody {
	body := checkpointBody{
		Owner: c.Owner, Session: c.Session, ListName: c.listName, ChangesName: c.changesName, CoveredTime: encodeTime(c.CoveredTime),
		LaggingTimes: convertValues(c.LaggingTimes, encodeTime), RestoreTimes: convertValues(c.RestoreTimes, encodeTime),
		HasFirstCopy: c.HasFirstCopy && c.CoveredTime.IsZero(),
	}
	if c.CommonCoveredTime.After(c.CoveredTime) {
		body.CommonCoveredTime = encodeTime(c.CommonCoveredTime)
	}
	return body
}

func decodeCheckpoint(number uint64, body *checkpointBody) *Checkpoint {
	return &Checkpoint{
		Number: number, Owner: body.Owner, Session: body.Session, listName: body.ListName, changesName: body.ChangesName,
		CoveredTime: decodeTime(body.CoveredTime), CommonCoveredTime: decodeTime(max(body.CommonCoveredTime, body.CoveredTime)),
		LaggingTimes: convertValues(body.LaggingTimes, decodeTime), RestoreTimes: convertValues(body.RestoreTimes, decodeTime),
		HasFirstCopy: body.HasFirstCopy || body.CoveredTime != 0,
	}
}
