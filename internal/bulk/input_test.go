package bulk

import (
	"encoding/csv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/bulk/tsv"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

func TestIDInputReadsOnlyTheFirstColumnOfEachRow(t *testing.T) {
	expand := strings.NewReplacer("A", photoid.ID{Volume: 1}.String(), "B", photoid.ID{Volume: 2}.String(), "C", photoid.ID{Volume: 3}.String(),
		"LONG", strings.Repeat("x", 3<<20)).Replace
	for name, test := range map[string]struct{ input, expectedIDs, expectedError string }{
		"empty cell":             {"A\tB\n\tB\n\"\"\tB\nC", "AC", `line 2: the first column is empty.*\n.*line 3: `},
		"commas":                 {"id,size\nA,1\n\"B\",\"2\"\n", "", `^(line \d: the columns are separated by commas.*\n){3}$`},
		"semicolons":             {"A;1,5\n", "", `separated by semicolons`},
		"spaces":                 {"A B\n", "", `separated by spaces`},
		"swapped columns":        {"a,1.jpg\tA\n", "", `column 2 has a photo ID`},
		"empty row":              {"A\n\t \t\r\nC\n", "AC", `^$`},
		"quoted line end":        {"A\t\"two\nlines\"\n\"C\"\n", "AC", `^$`},
		"ID in a quoted cell":    {"A\t\"see\nB\n\"\nC\nx\n", "AC", `line 2: skipped.*\n.*line 5: `},
		"unclosed quote":         {"A\t\"note\nB\nC\t\"note\"\n", "ABC", `^$`},
		"quote before long line": {"A\t\"note\nB\tLONG\nC\n", "ABC", `^$`},
		"long further column":    {"A\tLONG\tB\r\nC\nx", "AC", `^line 3: .*\n$`},
		"long first column":      {"LONGB\rC\n", "C", `^line 1: .*\n$`},
	} {
		t.Run(name, func(t *testing.T) {
			var ids strings.Builder
			var output fakeOutput
			batch := StartBatch(t.Context(), Config{Output: &output, Concurrency: 1}, "delete")
			batch.readIDs(IDInput{Lines: strings.NewReader(expand(test.input))}, func(_ string, id client.ID) { ids.WriteString(id.String()) })
			assert.Equal(t, test.expectedError == `^$`, batch.WaitForItems() == nil)
			assert.Equal(t, expand(test.expectedIDs), ids.String())
			assert.Regexp(t, test.expectedError, output.stderr.String())
		})
	}
}

func TestInputReadsWhatACSVLibraryWrites(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cell := rapid.StringMatching(`([a"\\][an"\\\t\n ]{0,4}[a"\\])?`)
		expected := rapid.SliceOfN(rapid.SliceOf(cell), 1, 5).Draw(t, "rows")
		for index := range expected {
			expected[index] = append(expected[index], "last")
		}
		var text strings.Builder
		writer := csv.NewWriter(&text)
		writer.Comma = '\t'
		require.NoError(t, writer.WriteAll(expected))
		var rows [][]string
		for line, err := range tsv.ScanRows(t.Context(), strings.NewReader(text.String())) {
			require.NoError(t, err)
			rows = append(rows, line.Cells)
		}
		require.Equal(t, expected, rows)
	})
}
