package bulk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/bellhaven-photos/bellstore/internal/bulk/diskmap"
	"github.com/bellhaven-photos/bellstore/internal/bulk/tsv"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// RunWithinLimit calls run with a copy of input, unless that has more than maxCount items. It reads all of input first.
func RunWithinLimit(ctx context.Context, input IDInput, maxCount int64, run func(IDInput) error) error {
	count := int64(len(input.IDs))
	if input.Lines != nil {
		spool, err := diskmap.CreateUnnamedFile(os.TempDir())
		if err != nil {
			return err
		}
		defer spool.Close()
		for row, err := range tsv.ScanRows(ctx, io.TeeReader(input.Lines, spool)) {
			if count++; err != nil {
				return fmt.Errorf("%s: %w", row.GetItemName(), err)
			}
		}
		if _, err := spool.Seek(0, io.SeekStart); err != nil || ctx.Err() != nil {
			return errors.Join(err, context.Cause(ctx))
		}
		input.Lines = spool
	}
	if count > maxCount {
		return errcode.Conflict.Errorf("the number of IDs, %d, exceeds --max-count %d, so nothing is deleted", count, maxCount)
	}
	return run(input)
}
