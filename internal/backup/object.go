package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"

	"github.com/fxamacker/cbor/v2"

	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/fileheader"
)

// copySuffix ends the name of the second copy of every object but the segments. The loss of one such object would
// cost a whole volume, or all of them.
const copySuffix = ".copy"

// envelope is the header of every object but the marker and the segments. A CBOR body follows it.
type envelope struct {
	// Backup and Name expose an intact object that was copied from another backup, or to another name.
	Backup       metadata.ID `cbor:"1,keyasint"`
	Name         string      `cbor:"2,keyasint"`
	BodyChecksum uint32      `cbor:"3,keyasint"`
}

func (b *Backup) newDamageError(name, format string, arguments ...any) error {
	return errcode.Corrupt.Errorf("the backup at %s is damaged: %s %s", b.url, name, fmt.Sprintf(format, arguments...))
}

func (b *Backup) createObject(ctx context.Context, format fileheader.Format, name string, value any) error {
	body, err := cbor.Marshal(value)
	if err != nil {
		return err
	}
	header, err := format.Encode(envelope{Backup: b.ID, Name: name, BodyChecksum: checksum.Compute(body)})
	if err != nil {
		return err
	}
	contents := append(header, body...)
	if err := b.store.Create(ctx, name, contents); err != nil {
		return err
	}
	return b.store.Create(ctx, name+copySuffix, contents)
}

// decodeHeader returns the bytes after the header.
func (b *Backup) decodeHeader(format fileheader.Format, name string, contents []byte, fields any) ([]byte, error) {
	size, err := format.Decode(bytes.NewReader(contents), fields)
	if errors.Is(err, errcode.Corrupt) {
		return nil, b.newDamageError(name, "is unreadable: %v", err)
	} else if err != nil {
		return nil, fmt.Errorf("%s in the backup at %s: %w", name, b.url, err)
	}
	return contents[size:], nil
}

// decoder checks the contents of the object storedName, which is either copy.
type decoder func(storedName string, contents []byte) error

// newDecoder returns the decoder of the object name, which fills value unless that is nil.
func (b *Backup) newDecoder(format fileheader.Format, name string, value any) decoder {
	return func(storedName string, contents []byte) error {
		var header envelope
		body, err := b.decodeHeader(format, storedName, contents, &header)
		switch {
		case err != nil:
			return err
		case header.Backup != b.ID || header.Name != name:
			return b.newDamageError(storedName, "is a copy of %q of backup %016x", header.Name, header.Backup)
		case header.BodyChecksum != checksum.Compute(body):
			return b.newDamageError(storedName, "fails its checksum")
		case value == nil:
			return nil
		}
		mode, err := cbor.DecOptions{MaxArrayElements: math.MaxInt32}.DecMode()
		if err != nil {
			return err
		}
		if err := mode.Unmarshal(body, value); err != nil {
			return b.newDamageError(storedName, "has an invalid body: %v", err)
		}
		return nil
	}
}

func (b *Backup) readCopy(ctx context.Context, storedName string, decode decoder) error {
	contents, err := b.readContents(ctx, storedName, 0)
	if err != nil {
		return err
	}
	return decode(storedName, contents)
}

// readEitherCopy returns the error of the store if both are missing, which a later commit may have caused.
func (b *Backup) readEitherCopy(ctx context.Context, name string, decode decoder) error {
	err := b.readCopy(ctx, name, decode)
	if err == nil {
		return nil
	}
	if copyErr := b.readCopy(ctx, name+copySuffix, decode); copyErr == nil || errors.Is(err, fs.ErrNotExist) {
		return copyErr
	}
	return err
}

func (b *Backup) readObject(ctx context.Context, format fileheader.Format, name string, value any) error {
	return b.readEitherCopy(ctx, name, b.newDecoder(format, name, value))
}
