package index

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// SQLite applies a write-ahead log to whatever file has its name, such as a restored backup. So each commit writes a random
// stamp and the previous one to page 1, and a log belongs to a file only if one of its commits has or follows the file's stamp.
// The offsets are those of https://www.sqlite.org/fileformat2.html.
const (
	logHeaderSize       = 32
	frameHeaderSize     = 24
	databaseHeaderSize  = 100
	schemaCookieOffset  = 40
	userVersionOffset   = 60
	applicationIDOffset = 68
	maxPageSize         = 65536
)

// fileVersion holds the fields of page 1 that identify a state of the database.
type fileVersion struct {
	// stamp is in user_version, and previousStamp in application_id.
	stamp, previousStamp uint32
	// schemaCookie is higher in the output of VACUUM INTO, which has the stamp of its source and other pages.
	schemaCookie uint32
}

func parseFileVersion(header []byte) fileVersion {
	readField := func(offset int) uint32 { return binary.BigEndian.Uint32(header[offset:]) }
	return fileVersion{readField(userVersionOffset), readField(applicationIDOffset), readField(schemaCookieOffset)}
}

// runStampedCommit writes a new stamp if run changes a row. A transaction without a change needs no sync.
func (s session) runStampedCommit(run func() error) error {
	var previousChangeCount, changeCount int64
	var previousStamp int32
	if err := s.queryRow(`SELECT total_changes()`).Scan(&previousChangeCount); err != nil {
		return err
	}
	if err := run(); err != nil {
		return err
	}
	err := s.queryRow(`SELECT total_changes(), user_version FROM pragma_user_version`).Scan(&changeCount, &previousStamp)
	if err == nil && changeCount != previousChangeCount {
		err = s.writeStamp(previousStamp)
	}
	return err
}

func (s session) writeStamp(previousStamp int32) error {
	_, err := s.execute(fmt.Sprintf(`PRAGMA user_version = %d; PRAGMA application_id = %d`, rand.Int32(), previousStamp))
	return err
}

// initializeStamp replaces stamp 0, which all new files and all files of 8072b2b share, and truncates the log that names it.
func (x *Index) initializeStamp(ctx context.Context) error {
	if stored, err := readFileVersion(x.file.handle); err != nil || stored.stamp != 0 {
		return err
	}
	// The second commit also removes 0 from previousStamp.
	for range 2 {
		err := x.write(ctx, func(s session) error {
			var previousStamp int32
			if err := s.queryRow(`PRAGMA user_version`).Scan(&previousStamp); err != nil {
				return err
			}
			return s.writeStamp(previousStamp)
		})
		if err != nil {
			return err
		}
	}
	// A checkpoint does not wait for the checkpoint of another process.
	return wait.Retry(ctx, queryTimeout, busyRetryDelay, func() (isBusy bool, err error) {
		err = x.writer.QueryRowContext(ctx, `PRAGMA wal_checkpoint(TRUNCATE)`).Scan(&isBusy, new(int), new(int))
		if isBusy {
			err = fmt.Errorf("another process blocks the checkpoint of %s", x.file.path)
		}
		return isBusy, err
	})
}

func readFileVersion(database *os.File) (fileVersion, error) {
	header := make([]byte, databaseHeaderSize)
	_, err := database.ReadAt(header, 0)
	return parseFileVersion(header), ignoreEndOfFile(err)
}

// checkLogOrigin fails if the log beside database was written for another file. It changes neither.
func checkLogOrigin(database *os.File) error {
	path, err := filepath.EvalSymlinks(database.Name()) // SQLite keeps the log beside the target of a link.
	if err != nil {
		return err
	}
	// Another gateway may be running. Its checkpoint changes the file, so a mismatch counts only if the file is unchanged.
	for previous := (*fileVersion)(nil); ; {
		stored, err := readFileVersion(database)
		if err != nil {
			return err
		}
		if previous != nil && *previous == stored {
			return fmt.Errorf("the log %[1]s-wal belongs to another state of %[1]s: if you have restored that file, delete %[1]s-wal and %[1]s-shm", path)
		}
		logged, err := readLoggedVersions(path + "-wal")
		if err != nil || len(logged) == 0 {
			return err
		}
		for _, version := range logged {
			if (version.stamp == stored.stamp || version.previousStamp == stored.stamp) && version.schemaCookie >= stored.schemaCookie {
				return nil
			}
		}
		previous = &stored
	}
}

// readLoggedVersions returns the versions of page 1 in the committed frames of a log, which may not exist.
func readLoggedVersions(path string) (versions []fileVersion, err error) {
	log, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer log.Close()
	reader, header := bufio.NewReader(log), make([]byte, logHeaderSize)
	if _, err := io.ReadFull(reader, header); err != nil {
		return nil, ignoreEndOfFile(err)
	}
	checksum := logChecksum{order: binary.LittleEndian}
	if header[3]&1 == 1 {
		checksum.order = binary.BigEndian
	}
	pageSize := binary.BigEndian.Uint32(header[8:])
	if checksum.addBytes(header[:24]); !checksum.isEqual(header[24:]) || pageSize < databaseHeaderSize || pageSize > maxPageSize {
		return nil, nil
	}
	for frame, committedCount := make([]byte, frameHeaderSize+pageSize), 0; ; {
		_, err := io.ReadFull(reader, frame)
		checksum.addBytes(frame[:8])
		checksum.addBytes(frame[frameHeaderSize:])
		if hasSalt := bytes.Equal(frame[8:16], header[16:24]); err != nil || !hasSalt || !checksum.isEqual(frame[16:]) {
			return versions[:committedCount], ignoreEndOfFile(err)
		}
		if pageNumber := binary.BigEndian.Uint32(frame); pageNumber == 1 {
			versions = append(versions, parseFileVersion(frame[frameHeaderSize:]))
		}
		if isCommit := binary.BigEndian.Uint32(frame[4:]) != 0; isCommit {
			committedCount = len(versions)
		}
	}
}

func ignoreEndOfFile(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil
	}
	return err
}

// logChecksum is the cumulative checksum of a log.
type logChecksum struct {
	order         binary.ByteOrder
	first, second uint32
}

func (c *logChecksum) addBytes(data []byte) {
	for ; len(data) >= 8; data = data[8:] {
		c.first += c.order.Uint32(data) + c.second
		c.second += c.order.Uint32(data[4:]) + c.first
	}
}

func (c *logChecksum) isEqual(stored []byte) bool {
	return c.first == binary.BigEndian.Uint32(stored) && c.second == binary.BigEndian.Uint32(stored[4:])
}
