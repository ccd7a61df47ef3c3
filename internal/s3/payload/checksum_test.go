package payload

import (
	"crypto/rand"
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func computeChecksum(algorithm *Algorithm, content []byte) string {
	digest := NewDigest(algorithm)
	digest.Update(content)
	_, checksum := digest.GetChecksum()
	return checksum
}

func TestCombinedCRCIsThatOfTheWholeContent(t *testing.T) {
	sizes := []int64{1000, 0, 1, 5<<20 + 3, 255}
	for name, checkValue := range map[string]string{"crc32": "y/Q5Jg==", "CRC32C": "4waSgw==", "CRC64NVME": "rosUhgp5mIg="} {
		algorithm, err := FindAlgorithm(name)
		require.NoError(t, err)
		assert.Equal(t, checkValue, computeChecksum(algorithm, []byte("123456789")))
		var content []byte
		var checksums []string
		for _, size := range sizes {
			part := make([]byte, size)
			_, _ = rand.Read(part)
			content, checksums = slices.Concat(content, part), append(checksums, computeChecksum(algorithm, part))
		}
		combined, err := algorithm.CombineParts(FullObject, checksums, sizes)
		require.NoError(t, err)
		assert.Equal(t, computeChecksum(algorithm, content), combined, name)
	}
}

func TestCompositeChecksumCoversTheChecksumsOfTheParts(t *testing.T) {
	algorithm, err := FindAlgorithm("SHA256")
	require.NoError(t, err)
	first, second := sha256.Sum256([]byte("a")), sha256.Sum256([]byte("b"))
	combined, err := algorithm.CombineParts(Composite, []string{computeChecksum(algorithm, []byte("a")), computeChecksum(algorithm, []byte("b"))}, []int64{1, 1})
	require.NoError(t, err)
	assert.Equal(t, computeChecksum(algorithm, slices.Concat(first[:], second[:]))+"-2", combined)
}
