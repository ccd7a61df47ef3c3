package tsv

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachLineOfQuoteCellIsOneRow(t *testing.T) {
	names := []string{""}
	for index := 0; len(names[index]) < 4; index++ {
		for _, character := range " \"\\a\t" {
			names = append(names, names[index]+string(character))
		}
	}
	for _, name := range names {
		require.Equal(t, name, UnquoteCell(QuoteCell(name)))
		rowCount := 0
		for row, err := range ScanRows(t.Context(), strings.NewReader("id\t"+QuoteCell(name)+"\nid\tlast\"\n")) {
			require.NoError(t, err)
			require.Empty(t, row.Continuations, "%q", name)
			rowCount++
		}
		require.Equal(t, 2, rowCount, "%q", name)
	}
}
