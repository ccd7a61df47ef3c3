package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"golang.org/x/term"

	"github.com/bellhaven-photos/bellstore/internal/bulk/tsv"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// printer writes results to stdout and errors to stderr, as text or as one JSON object per line.
// It is safe for concurrent use.
type printer struct {
	isJSON bool

	mutex  sync.Mutex
	stdout io.Writer
	stderr io.Writer
}

// printResult prints value with --json, and text otherwise.
func (p *printer) printResult(value any, text string) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.writeLine(p.stdout, value, text)
}

// printLines prints the results that writeLine has formatted.
func (p *printer) printLines(lines []byte) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, err := p.stdout.Write(lines)
	return err
}

func (p *printer) printError(err error) { p.printItemError("", err) }

// printItemError reports the failure of one item of a batch, such as a file.
func (p *printer) printItemError(item string, err error) {
	text := err.Error()
	if item != "" {
		text = quoteIfNeeded(item) + ": " + text
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// A failed write to stderr cannot be reported, and the exit status still tells of err.
	_ = p.writeLine(p.stderr, struct {
		Item    string       `json:"item,omitempty"`
		Code    errcode.Code `json:"code"`
		Message string       `json:"message"`
	}{item, errcode.Classify(err), err.Error()}, "bellstore: "+text)
}

func (p *printer) writeLine(writer io.Writer, value any, text string) error {
	if p.isJSON {
		return json.NewEncoder(writer).Encode(value)
	}
	_, err := fmt.Fprintln(writer, strings.TrimRight(text, "\n"))
	return err
}

func isTerminal(writer io.Writer) bool {
	file, isFile := writer.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

func quoteIfNeeded(text string) string { return tsv.QuoteIfNeeded(text) }

// formatCount returns count with the matching form of noun, such as "1,200 volumes".
func formatCount[T int | int64](count T, noun string) string {
	return humanize.Comma(int64(count)) + " " + english.PluralWord(int(count), noun, noun+"s")
}

func formatBytes(size int64) string { return humanize.Bytes(uint64(max(size, 0))) }

// formatTable aligns the cells of rows in columns.
func formatTable(rows [][]any) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		cells := make([]string, len(row))
		for index, value := range row {
			cells[index] = quoteIfNeeded(fmt.Sprint(value))
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	table.Flush()
	return text.String()
}
