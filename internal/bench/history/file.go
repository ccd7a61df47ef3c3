package history

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"

	"github.com/fxamacker/cbor/v2"
	"github.com/google/renameio/v2"
)

// FileFormat names a kind of file that holds one T: a gzip stream of the name, a newline, and CBOR.
type FileFormat[T any] string

// Format is the format of history files.
const Format FileFormat[History] = "bellbench history 1"

// Save replaces the file at path atomically. Only its owner can read it.
func (f FileFormat[T]) Save(path string, value *T) error {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	fmt.Fprintln(writer, f)
	if err := errors.Join(cbor.NewEncoder(writer).Encode(value), writer.Close()); err != nil {
		return err
	}
	return renameio.WriteFile(path, compressed.Bytes(), 0o600)
}

// Load reads the file at path.
func (f FileFormat[T]) Load(path string) (*T, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	value := new(T)
	if err := f.decodeStream(file, value); err != nil {
		return nil, fmt.Errorf("%s is not a valid %q file: %w", path, string(f), err)
	}
	return value, nil
}

func (f FileFormat[T]) decodeStream(compressed io.Reader, value *T) error {
	reader, err := gzip.NewReader(compressed)
	if err != nil {
		return err
	}
	content, err := io.ReadAll(reader) // The checksum is verified at the end of the stream.
	if err != nil {
		return err
	}
	encoded, hasName := bytes.CutPrefix(content, []byte(f+"\n"))
	if !hasName {
		return errors.New("its first line names another format")
	}
	mode, err := cbor.DecOptions{MaxArrayElements: math.MaxInt32}.DecMode()
	if err != nil {
		return err
	}
	return mode.Unmarshal(encoded, value)
}

// ReadList is encoded in order of start time as columns of varints, which compress to a few bytes per read.
type ReadList []Read

// MarshalBinary returns the columns: start time deltas, latencies, photo indexes and outcomes.
func (l ReadList) MarshalBinary() ([]byte, error) {
	var starts, latencies, photoIndexes, outcomes []byte
	var previousStart Time
	for _, read := range slices.SortedFunc(slices.Values(l), func(a, b Read) int { return cmp.Compare(a.Start, b.Start) }) {
		starts = binary.AppendUvarint(starts, uint64(read.Start-previousStart))
		latencies = binary.AppendUvarint(latencies, uint64(read.LatencyMicroseconds))
		photoIndexes = binary.AppendUvarint(photoIndexes, uint64(read.PhotoIndex))
		outcomes = binary.AppendUvarint(outcomes, uint64(read.Outcome))
		previousStart = read.Start
	}
	return slices.Concat(starts, latencies, photoIndexes, outcomes), nil
}

// UnmarshalBinary decodes the output of MarshalBinary.
func (l *ReadList) UnmarshalBinary(encoded []byte) error {
	const columnCount = 4
	var values []uint64
	for reader := bytes.NewReader(encoded); reader.Len() > 0; {
		value, err := binary.ReadUvarint(reader)
		if err != nil {
			return fmt.Errorf("value %d of the read list: %w", len(values), err)
		}
		values = append(values, value)
	}
	if len(values)%columnCount != 0 {
		return fmt.Errorf("read list has %d values, expected a multiple of %d", len(values), columnCount)
	}
	count, start := len(values)/columnCount, Time(0)
	for row := range count {
		start += Time(values[row])
		*l = append(*l, Read{start, uint32(values[count+row]), uint32(values[2*count+row]), Outcome(values[3*count+row])})
	}
	return nil
}
