package auth

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"

	"golang.org/x/crypto/chacha20poly1305"
)

const (
	datagramKeyLabel = "bellstore datagram key"
	// DatagramOverhead is the number of bytes that SealDatagram adds: a nonce and a tag.
	DatagramOverhead = chacha20poly1305.NonceSizeX + chacha20poly1305.Overhead
)

// publicKeys serves a cluster without a key, which is confined to loopback. Its tag is only a checksum.
var publicKeys = []clusterKey{{datagramCipher: deriveDatagramCipher(make([]byte, keySize))}}

// deriveDatagramCipher uses XChaCha20-Poly1305, because its random nonces do not collide at a million datagrams per
// second under one key. So no pair of nodes needs a handshake or a counter.
func deriveDatagramCipher(secret []byte) cipher.AEAD {
	// Both calls fail only for another key size.
	key, _ := hkdf.Key(sha256.New, secret, nil, datagramKeyLabel, chacha20poly1305.KeySize)
	aead, _ := chacha20poly1305.NewX(key)
	return aead
}

func (k *Keyring) getDatagramKeys() []clusterKey {
	if k == nil {
		return publicKeys
	}
	return k.getKeys()
}

// SealDatagram appends plaintext to destination, encrypted and authenticated with the signing key. k may be nil.
func (k *Keyring) SealDatagram(destination, plaintext []byte) []byte {
	destination = append(destination, make([]byte, chacha20poly1305.NonceSizeX)...)
	nonce := destination[len(destination)-chacha20poly1305.NonceSizeX:]
	rand.Read(nonce)
	return k.getDatagramKeys()[0].datagramCipher.Seal(destination, nonce, plaintext, nil)
}

// OpenDatagram appends the plaintext of sealed to destination, if any key of k has sealed it. k may be nil.
func (k *Keyring) OpenDatagram(destination, sealed []byte) (_ []byte, isAuthentic bool) {
	if len(sealed) < DatagramOverhead {
		return nil, false
	}
	nonce, ciphertext := sealed[:chacha20poly1305.NonceSizeX], sealed[chacha20poly1305.NonceSizeX:]
	for _, key := range k.getDatagramKeys() {
		if plaintext, err := key.datagramCipher.Open(destination, nonce, ciphertext, nil); err == nil {
			return plaintext, true
		}
	}
	return nil, false
}
