package auth

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

const keyFileMode = 0o600

// GenerateKeyFile durably writes a new cluster key to path. It fails if path exists.
func GenerateKeyFile(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, keyFileMode)
	if err != nil {
		return fmt.Errorf("create key file: %w", err)
	}
	secret := make([]byte, keySize)
	rand.Read(secret)
	_, err = fmt.Fprintf(file, "%x\n", secret)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("write key file: %w", errors.Join(err, os.Remove(path)))
	}
	return vfs.OS.SyncDirectory(filepath.Dir(path))
}
