package cli

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// logWriteTimeout is how long a caller waits for the destination of its log line.
	logWriteTimeout = 100 * time.Millisecond
	// exitMessageTimeout is how long a node that ends with an error waits for the destination of its message.
	exitMessageTimeout = time.Second
	// maxQueuedLogLineCount bounds the memory of the lines that wait for a blocked destination.
	maxQueuedLogLineCount = 4096
)

// logWriter keeps a blocked destination, such as a file on a hung disk or a full pipe, from blocking the code that logs.
// While the destination works, Write is synchronous, so a crash loses no line.
type logWriter struct {
	destination io.Writer
	// directLogger writes to destination without the queue.
	directLogger *slog.Logger

	mutex        sync.Mutex
	queuedLines  [][]byte
	droppedCount int
	isWriting    bool
}

func (w *logWriter) Write(line []byte) (int, error) {
	w.mutex.Lock()
	if len(w.queuedLines) < maxQueuedLogLineCount {
		w.queuedLines = append(w.queuedLines, bytes.Clone(line))
	} else {
		w.droppedCount++
	}
	wasWriting := w.isWriting
	w.isWriting = true
	w.mutex.Unlock()
	if !wasWriting {
		runWithTimeout(logWriteTimeout, w.writeQueuedLines)
	}
	return len(line), nil
}

func (w *logWriter) writeQueuedLines() {
	for {
		w.mutex.Lock()
		lines, droppedCount := w.queuedLines, w.droppedCount
		w.queuedLines, w.droppedCount, w.isWriting = nil, 0, len(lines) > 0
		w.mutex.Unlock()
		if len(lines) == 0 {
			return
		}
		for _, line := range lines {
			_, _ = w.destination.Write(line) // A failed write of the log cannot be reported.
		}
		if droppedCount > 0 {
			w.directLogger.Error("log lines were dropped while standard error was blocked", "line_count", droppedCount)
		}
	}
}

// runWithTimeout waits up to timeout for write, which then continues in the background.
func runWithTimeout(timeout time.Duration, write func()) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	_, _ = wait.CallBlocking(ctx, 0, func() (struct{}, error) { write(); return struct{}{}, nil })
}
