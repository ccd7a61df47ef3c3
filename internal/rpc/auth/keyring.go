package auth

import (
	"crypto/cipher"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"time"
)

const (
	keySize   = 32
	keyIDSize = 8
	// reloadInterval is the longest time that a change of the key file takes to apply.
	reloadInterval = time.Second
)

type clusterKey struct {
	id             string
	secret         []byte
	authority      *authority
	datagramCipher cipher.AEAD
}

// keySet is the immutable result of one read of the key file. It holds at least one key.
type keySet struct {
	keys     []clusterKey
	loadTime time.Time
}

// Keyring holds the keys of a key file and follows changes to it. The first key signs; all verify.
type Keyring struct {
	path    string
	current atomic.Pointer[keySet]
}

// LoadKeyring reads the key file at path.
func LoadKeyring(path string) (*Keyring, error) {
	keys, err := readKeyFile(path, nil)
	if err != nil {
		return nil, err
	}
	keyring := &Keyring{path: path}
	keyring.current.Store(&keySet{keys: keys, loadTime: time.Now()})
	return keyring, nil
}

// readKeyFile reuses the entries of knownKeys, which saves deriving their CAs again.
func readKeyFile(path string, knownKeys []clusterKey) ([]clusterKey, error) {
	contents, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read key file: %w", err)
	}
	var keys []clusterKey
	for index, line := range strings.Split(string(contents), "\n") {
		if line = strings.TrimSpace(strings.TrimPrefix(line, "\ufeff")); line == "" {
			continue
		}
		secret, err := hex.DecodeString(line)
		if err != nil || len(secret) != keySize {
			return nil, fmt.Errorf("key file %s, line %d: expected %d hexadecimal digits, as written by bellstore keygen",
				path, index+1, hex.EncodedLen(keySize))
		}
		digest := sha256.Sum256(secret)
		key := clusterKey{id: hex.EncodeToString(digest[:keyIDSize]), secret: secret, datagramCipher: deriveDatagramCipher(secret)}
		if known, isKnown := findKey(knownKeys, key.id); isKnown {
			key = known
		} else if key.authority, err = deriveAuthority(secret); err != nil {
			return nil, fmt.Errorf("key file %s, line %d: %w", path, index+1, err)
		}
		keys = append(keys, key)
	}
	if len(keys) == 0 {
		return nil, fmt.Errorf("key file %s holds no key", path)
	}
	return keys, nil
}

// getKeys returns the current keys. One caller per reloadInterval reads the file; the others do not wait.
func (k *Keyring) getKeys() []clusterKey {
	previous := k.current.Load()
	if time.Since(previous.loadTime) < reloadInterval {
		return previous.keys
	}
	renewed := &keySet{keys: previous.keys, loadTime: time.Now()}
	if !k.current.CompareAndSwap(previous, renewed) {
		return previous.keys
	}
	keys, err := readKeyFile(k.path, previous.keys)
	if err != nil {
		// A partially written file must not disconnect the node from its cluster.
		slog.Warn("key file reload failed; the previous keys stay in use", "error", err)
		return previous.keys
	}
	k.current.CompareAndSwap(renewed, &keySet{keys: keys, loadTime: renewed.loadTime})
	return keys
}

func findKey(keys []clusterKey, keyID string) (_ clusterKey, found bool) {
	for _, key := range keys {
		if key.id == keyID {
			return key, true
		}
	}
	return clusterKey{}, false
}
