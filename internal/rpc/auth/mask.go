package auth

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
)

const maskKeyLabel = "bellstore mask "

// ApplyMask XORs contents with a key stream that only label and a cluster key determine. That is the key of caller's token, which
// all nodes that accept the token have, or else the signing key. k may be nil.
func (k *Keyring) ApplyMask(contents []byte, caller Credential, label string) {
	keys := k.getDatagramKeys()
	key, found := findKey(keys, caller.keyID)
	if !found {
		key = keys[0]
	}
	// Both calls fail only for another key size.
	streamKey, _ := hkdf.Key(sha256.New, key.secret, nil, maskKeyLabel+label, keySize)
	block, _ := aes.NewCipher(streamKey)
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(contents, contents)
}
