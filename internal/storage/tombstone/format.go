package tombstone

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/storage/fileheader"
)

// The format is specified in docs/formats/journal.md.
var journalFormat = fileheader.Format{Magic: "BELLJRNL", Version: 1}

type headerFields struct {
	Cluster   clustermap.ClusterID `cbor:"1,keyasint"`
	Volume    clustermap.VolumeID  `cbor:"2,keyasint"`
	Condition Condition            `cbor:"3,keyasint,omitempty"`
	Revision  uint64               `cbor:"4,keyasint,omitempty"`
	Summary   *storedSummary       `cbor:"5,keyasint,omitempty"`
}

const (
	kindSyncedSize = 'S'
	kindPlacement  = 'P'
	kindTombstone  = 'T'

	payloadOffset        = 3
	recordOverhead       = payloadOffset + checksum.Size
	syncedSizeRecordSize = recordOverhead + 8
	tombstoneRecordSize  = recordOverhead + EncodedSize
	// maxPayloadSize bounds the cost of testing one offset of a damaged range for a record.
	maxPayloadSize = 1024
)

// codec encodes the journal file of one volume. The volume ID seeds each record's checksum, so the
// records of another volume are invalid even if the header is unreadable.
type codec struct{ volume clustermap.VolumeID }

func (c codec) appendRecord(destination []byte, kind byte, payload []byte) []byte {
	start := len(destination)
	destination = binary.BigEndian.AppendUint16(append(destination, kind), uint16(len(payload)))
	destination = append(destination, payload...)
	return binary.BigEndian.AppendUint32(destination, checksum.Update(uint32(c.volume), destination[start:]))
}

func (c codec) encodeSyncedSize(size int64) []byte {
	return c.appendRecord(nil, kindSyncedSize, binary.BigEndian.AppendUint64(nil, uint64(size)))
}

func (c codec) encodeRecords(placement *clustermap.Placement, tombstones []Tombstone) ([]byte, error) {
	records := make([]byte, 0, len(tombstones)*tombstoneRecordSize)
	if placement != nil {
		payload, err := cbor.Marshal(placement)
		if err != nil {
			return nil, err
		}
		records = c.appendRecord(records, kindPlacement, payload)
	}
	var payload [EncodedSize]byte
	for _, tombstone := range tombstones {
		records = c.appendRecord(records, kindTombstone, tombstone.appendEncoding(payload[:0]))
	}
	return records, nil
}

// fileLayout locates the two offsets that an append writes. It is zero if the file must be rewritten first.
type fileLayout struct {
	headerSize, fileSize int64
	// summarizedCount is the number of tombstones that the header describes.
	summarizedCount int
}

// encodeFile requires a state without an archive.
func (c codec) encodeFile(cluster clustermap.ClusterID, state State, revision uint64) ([]byte, fileLayout, error) {
	summary := newStoredSummary(state.Log)
	count := summary.countEntries()
	header, headerErr := journalFormat.Encode(headerFields{cluster, c.volume, state.Condition, revision, summary})
	summarized, summarizedErr := c.encodeRecords(nil, state.Log.Entries[:count])
	records, recordsErr := c.encodeRecords(state.Placement, state.Log.Entries[count:])
	layout := fileLayout{int64(len(header)), int64(len(header) + syncedSizeRecordSize + len(summarized) + len(records)), count}
	return slices.Concat(header, c.encodeSyncedSize(layout.fileSize), summarized, records), layout, errors.Join(headerErr, summarizedErr, recordsErr)
}

// locateSummarizedRecords returns the range of file that its header describes. The size is zero without a valid summary.
func (c codec) locateSummarizedRecords(file io.ReaderAt) (offset, size int64) {
	var header headerFields
	headerSize, err := journalFormat.Decode(file, &header)
	if err != nil || header.Volume != c.volume {
		return 0, 0
	}
	return headerSize + syncedSizeRecordSize, int64(header.Summary.countEntries()) * tombstoneRecordSize
}

// decodeExcerpt returns every readable record of file, which lacks its summarized records unless their skippedSize is zero.
// They become the archive of the log. The layout ends at the synced size, and only valid records follow it.
// The only error is fileheader.ErrUnsupportedVersion.
func (c codec) decodeExcerpt(file []byte, skippedSize int64) (Copy, fileLayout, error) {
	var header headerFields
	headerSize, err := journalFormat.Decode(bytes.NewReader(file), &header)
	if errors.Is(err, fileheader.ErrUnsupportedVersion) {
		return Copy{}, fileLayout{}, err
	}
	fileSize := int64(len(file)) + skippedSize
	// Without a readable synced size, every byte counts as synced.
	decoder := recordDecoder{codec: c, syncedSize: fileSize}
	if skippedSize > 0 && header.Summary.countEntries() > 0 {
		decoder.contents.Log = header.Summary.buildLog()
	}
	validSize := headerSize + skippedSize + decoder.decodeRecords(file[headerSize:])
	contents := Copy{Contents: decoder.contents}
	contents.Condition = header.Condition
	isHeaderValid := err == nil && int64(decoder.contents.Log.CountArchived())*tombstoneRecordSize == skippedSize && header.Volume == c.volume && header.Condition <= Dropped
	if isHeaderValid {
		contents.Revision = header.Revision
	}
	if !isHeaderValid || validSize < decoder.syncedSize || contents.Placement == nil {
		contents.Condition = Damaged
	} else if validSize == fileSize && decoder.syncedSize > headerSize+skippedSize {
		return contents, fileLayout{headerSize, decoder.syncedSize, header.Summary.countEntries()}, nil
	}
	return contents, fileLayout{}, nil
}

type recordDecoder struct {
	codec
	contents   Contents
	syncedSize int64
}

// decodeRecords skips invalid ranges, and returns the offset of the first one or len(records).
func (d *recordDecoder) decodeRecords(records []byte) (validSize int64) {
	maxCount := len(records) / tombstoneRecordSize
	d.contents.Log.Entries = make([]Tombstone, 0, maxCount)
	d.contents.reserveBuckets(maxCount)
	validSize = int64(len(records))
	for offset := 0; offset < len(records); {
		size := d.decodeRecord(records[offset:])
		if size == 0 {
			validSize = min(validSize, int64(offset))
		}
		offset += max(size, 1)
	}
	// The limit of a store counts entries, so a mostly unreadable file must not keep memory for all its records.
	if log := &d.contents.Log; len(log.Entries) < maxCount/2 {
		log.Entries, d.contents.buckets = append([]Tombstone{}, log.Entries...), nil
		d.contents.reserveBuckets(len(log.Entries))
	}
	return validSize
}

// decodeRecord applies the record at the start of data and returns its size, or zero if it is invalid.
func (d *recordDecoder) decodeRecord(data []byte) int {
	if len(data) < recordOverhead {
		return 0
	}
	size := recordOverhead + int(binary.BigEndian.Uint16(data[1:]))
	if size > min(len(data), recordOverhead+maxPayloadSize) {
		return 0
	}
	checksumOffset := size - checksum.Size
	if checksum.Update(uint32(d.volume), data[:checksumOffset]) != binary.BigEndian.Uint32(data[checksumOffset:]) {
		return 0
	}
	switch kind, payload := data[0], data[payloadOffset:checksumOffset]; {
	case kind == kindTombstone && size == tombstoneRecordSize:
		d.contents.addTombstone(decodeTombstone(payload))
	case kind == kindSyncedSize && size == syncedSizeRecordSize:
		d.syncedSize = int64(binary.BigEndian.Uint64(payload))
	case kind == kindPlacement:
		var placement clustermap.Placement
		if cbor.Unmarshal(payload, &placement) != nil {
			return 0
		}
		d.contents.Apply(Update{Placement: &placement})
	default:
		return 0
	}
	return size
}
