package cli

import (
	"errors"
	"net/url"
	"path"
	"strings"

	"github.com/spf13/pflag"

	"github.com/bellhaven-photos/bellstore/internal/backup/objectstore"
	"github.com/bellhaven-photos/bellstore/internal/backup/objectstore/s3store"
)

// locationValue is a flag that holds the URL of an object store.
type locationValue struct{ location *objectstore.Location }

func addBackupFlag(flags *pflag.FlagSet, target *objectstore.Location) {
	flags.Var(locationValue{target}, "backup-url", "the backup: file:///PATH or s3://BUCKET/PREFIX; every master and server needs the same")
}

func (v locationValue) Type() string { return "url" }

func (v locationValue) String() string {
	if *v.location == nil {
		return ""
	}
	return (*v.location).String()
}

func (v locationValue) Set(text string) (err error) {
	*v.location, err = parseLocation(text)
	return err
}

func parseLocation(text string) (objectstore.Location, error) {
	parsed, err := url.Parse(strings.TrimSpace(text))
	switch {
	case err != nil || parsed.User != nil || strings.ContainsAny(text, "?#"):
	case parsed.Scheme == "file" && parsed.Host == "" && path.IsAbs(parsed.Path):
		return objectstore.Directory(path.Clean(parsed.Path)), nil
	case parsed.Scheme == "s3":
		bucket, err := s3store.New(parsed.Host, parsed.Path)
		if err != nil {
			return nil, err
		}
		return bucket, nil
	}
	return nil, errors.New("expected file:///PATH with three slashes, or s3://BUCKET/PREFIX, without credentials and with %, ? and # percent-encoded")
}
