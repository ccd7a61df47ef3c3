package wait

import "sync"

// Mutex is for a holder that waits for the network or a timer. Under testing/synctest, a goroutine that waits
// for a sync.Mutex stops the clock, and so deadlocks with such a holder. The zero value is unlocked.
type Mutex struct {
	once sync.Once
	held chan struct{}
}

// Lock waits until the mutex is unlocked, and locks it.
func (m *Mutex) Lock() {
	m.once.Do(func() { m.held = make(chan struct{}, 1) })
	m.held <- struct{}{}
}

// Unlock needs a locked mutex.
func (m *Mutex) Unlock() { <-m.held }
