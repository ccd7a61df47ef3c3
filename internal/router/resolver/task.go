package resolver

import (
	"context"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// RetryInterval separates the retries of a route that does not work. For that long, a failed task answers new requests for its key.
const RetryInterval = 250 * time.Millisecond

// Task is background work that concurrent callers share. No caller's cancellation affects it.
type Task struct {
	// Done is closed when the task has finished.
	Done chan struct{}
	// Err is valid once Done is closed.
	Err error
}

// IsDone reports whether the task has finished.
func (t *Task) IsDone() bool { return wait.IsClosed(t.Done) }

// Wait returns the error of the task, or that of ctx if it ends first.
func (t *Task) Wait(ctx context.Context) error {
	select {
	case <-t.Done:
		return t.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// taskGroup runs one task per key. Unlike singleflight it retains failures, which limits the retry rate.
type taskGroup[Key comparable] struct {
	mutex sync.Mutex
	tasks map[Key]*Task
}

func (g *taskGroup[Key]) startOrJoin(key Key, run func() error) *Task {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if task := g.tasks[key]; task != nil {
		return task
	}
	if g.tasks == nil {
		g.tasks = map[Key]*Task{}
	}
	task := &Task{Done: make(chan struct{})}
	g.tasks[key] = task
	go func() {
		defer close(task.Done)
		if task.Err = run(); task.Err == nil {
			g.removeTask(key)
		} else {
			time.AfterFunc(RetryInterval, func() { g.removeTask(key) })
		}
	}()
	return task
}

func (g *taskGroup[Key]) removeTask(key Key) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	delete(g.tasks, key)
}
