package consensus

import (
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
	"golang.org/x/time/rate"
)

// The Raft library logs every failed RPC, many times a second while a master is down.
const (
	logInterval  = 5 * time.Second
	logBurstSize = 20
)

// newRaftLogger returns a logger that passes the library's warnings and errors to logger.
func newRaftLogger(logger *slog.Logger) hclog.Logger {
	raftLogger := hclog.NewInterceptLogger(&hclog.LoggerOptions{Output: io.Discard, Level: hclog.Warn})
	raftLogger.RegisterSink(&logSink{logger.With("component", "raft"), rate.NewLimiter(rate.Every(logInterval), logBurstSize)})
	return raftLogger
}

type logSink struct {
	logger  *slog.Logger
	limiter *rate.Limiter
}

func (s *logSink) Accept(_ string, level hclog.Level, message string, arguments ...any) {
	if level < hclog.Warn || isTermRaise(arguments) || !s.limiter.Allow() {
		return
	}
	texts := make([]any, len(arguments))
	for index, argument := range arguments {
		texts[index] = fmt.Sprint(argument)
	}
	s.logger.Warn(message, texts...)
}

// isTermRaise reports whether arguments describe the request of voteGate.raiseTerm, whose refusal is expected.
func isTermRaise(arguments []any) bool {
	return len(arguments) >= 2 && arguments[0] == "candidate" && arguments[1] == raft.ServerAddress("")
}
