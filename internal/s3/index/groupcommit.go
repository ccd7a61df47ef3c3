package index

import (
	"context"
	"errors"
	"fmt"
	"sync"
)

// maxGroupSize bounds the writes of one transaction, and so the time for which the first waits for the others.
const maxGroupSize = 64

var errIndexClosed = errors.New("the index is closed")

// groupCommitter lets the concurrent writes of a SQLite index share one transaction and one sync. PostgreSQL groups
// its syncs itself, and there a write that waits for a row lock must not delay those of other rows.
type groupCommitter struct {
	// pending is unbuffered, so a write waits in its caller, and is never run after the caller's timeout has ended that wait.
	pending chan *groupedWrite
	ctx     context.Context
	cancel  context.CancelFunc
	loop    sync.WaitGroup
}

type groupedWrite struct {
	run func(session) error
	// err is valid once done is closed.
	err  error
	done chan struct{}
}

func startGroupCommitter(index *Index) *groupCommitter {
	g := &groupCommitter{pending: make(chan *groupedWrite)}
	g.ctx, g.cancel = context.WithCancel(context.Background())
	g.loop.Go(func() {
		for {
			select {
			case first := <-g.pending:
				commitGroup(index, g.collectGroup(first))
			case <-g.ctx.Done():
				return
			}
		}
	})
	return g
}

func (g *groupCommitter) stop() {
	g.cancel()
	g.loop.Wait()
}

// submitWrite returns once the statements of run are durable, or have failed. ctx bounds only the wait for a group.
func (g *groupCommitter) submitWrite(ctx context.Context, run func(session) error) error {
	write := &groupedWrite{run: run, done: make(chan struct{})}
	select {
	case g.pending <- write:
		<-write.done
		return write.err
	case <-ctx.Done():
		return ctx.Err()
	case <-g.ctx.Done():
		return errIndexClosed
	}
}

func (g *groupCommitter) collectGroup(first *groupedWrite) []*groupedWrite {
	group := []*groupedWrite{first}
	for len(group) < maxGroupSize {
		select {
		case write := <-g.pending:
			group = append(group, write)
		default:
			return group
		}
	}
	return group
}

// commitGroup rolls a failed write back to its savepoint. A failed transaction also replaces the errors of its writes,
// which may rest on the changes of the others.
func commitGroup(index *Index, group []*groupedWrite) {
	ctx, cancel := context.WithTimeout(context.Background(), transactionTimeout)
	defer cancel()
	err := index.runTransaction(ctx, func(s session) error {
		return s.runStampedCommit(func() error { return s.runGroup(group) })
	})
	for _, write := range group {
		if err != nil {
			write.err = err
		}
		close(write.done)
	}
}

func (s session) runGroup(group []*groupedWrite) error {
	for _, write := range group {
		if _, err := s.execute(`SAVEPOINT write`); err != nil {
			return err
		}
		// After some errors SQLite rolls back the whole transaction. Then the savepoint is gone, and this statement fails.
		finalStatement := `RELEASE write`
		if write.err = write.run(s); write.err != nil {
			finalStatement = `ROLLBACK TO write; RELEASE write`
		}
		if _, err := s.execute(finalStatement); err != nil {
			return fmt.Errorf("%w, after a write with error %s", err, fmt.Sprint(write.err))
		}
	}
	return nil
}
