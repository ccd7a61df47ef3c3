// Package filecheck finds the shards and logs that cannot be read, before a read or a scrub meets them.
package filecheck

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/server/node"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// BatchSize is the number of files of one store and one directory whose sizes are checked in each checkInterval.
const BatchSize = 128

const (
	checkInterval = 2 * time.Second
	// stallTimeout is the duration of a check after which the files of its directory stop counting as copies.
	stallTimeout = 10 * time.Second
	// headerReadDuration bounds the time for which CheckDirectories reads headers from one device.
	headerReadDuration = time.Second
)

// File is a shard or a log. Its checks record any damage in the volume's report.
type File struct {
	Volume clustermap.VolumeID
	// CheckSize detects a truncation, and usually needs no operation of the device.
	CheckSize func()
	// CheckHeader reads from the device.
	CheckHeader func()
}

// Store owns files.
type Store interface {
	ListFiles(directory *datadir.Directory) []File
}

// Checker is safe for concurrent use.
type Checker struct {
	Node   *node.Node
	Stores []Store
}

// Run checks each directory periodically, and maintains Node.StalledDirectories, until ctx ends.
func (c *Checker) Run(ctx context.Context) {
	var loops sync.WaitGroup
	defer loops.Wait()
	var watched []*datadir.Directory
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, checkInterval) {
		directories := c.Node.Directories.List()
		for _, directory := range directories {
			if !slices.Contains(watched, directory) {
				loops.Go(func() { c.watchDirectory(ctx, directory) })
			}
		}
		watched = directories
	}
}

// watchDirectory checks the files in turn, so that the cost of an interval does not depend on their number.
func (c *Checker) watchDirectory(ctx context.Context, directory *datadir.Directory) {
	uncheckedFiles := make([][]File, len(c.Stores))
	checkBatch := func() {
		for index, files := range uncheckedFiles {
			if len(files) == 0 {
				files = c.Stores[index].ListFiles(directory)
			}
			count := min(len(files), BatchSize)
			for _, file := range files[:count] {
				file.CheckSize()
			}
			uncheckedFiles[index] = files[count:]
		}
	}
	for wait.Sleep(ctx, checkInterval) && !directory.IsFailed() {
		c.watchCheck(ctx, directory, startCheck(directory, checkBatch))
	}
}

// watchCheck adds up short waits, so that a pause of the process does not count as a stall.
func (c *Checker) watchCheck(ctx context.Context, directory *datadir.Directory, result <-chan error) {
	for elapsed := datadir.StallTimeout; ; elapsed += datadir.StallTimeout {
		select {
		case <-ctx.Done():
			return
		case err := <-result:
			if err != nil {
				c.Node.Logger.Debug("read probe failed", "path", directory.Path, "error", err)
			}
			c.setStalled(directory, directory.IsFailed())
			return
		case <-time.After(datadir.StallTimeout):
			c.setStalled(directory, elapsed >= stallTimeout)
		}
	}
}

func (c *Checker) setStalled(directory *datadir.Directory, isStalled bool) {
	if c.Node.IsStalled(directory) == isStalled {
		return
	}
	c.Node.StalledDirectories.Store(directory, isStalled)
	for _, file := range c.listFiles(directory) {
		c.Node.MarkChanged(file.Volume)
	}
}

// CheckDirectories checks the size of every file, and as many headers as headerReadDuration allows. It fails
// unless every directory in service completes that before ctx ends.
func (c *Checker) CheckDirectories(ctx context.Context) error {
	return errors.Join(parallel.Map(c.Node.Directories.List(), func(directory *datadir.Directory) error {
		// Each further check of a stalled directory would block a thread.
		if !c.Node.IsStalled(directory) {
			select {
			case err := <-startCheck(directory, func() { c.checkAllFiles(directory) }):
				return err
			case <-ctx.Done():
			}
		}
		return fmt.Errorf("data directory %s completes no read", directory.Path)
	})...)
}

func (c *Checker) checkAllFiles(directory *datadir.Directory) {
	files, deadline := c.listFiles(directory), time.Now().Add(headerReadDuration)
	for _, index := range rand.Perm(len(files)) {
		if files[index].CheckSize(); time.Now().Before(deadline) {
			files[index].CheckHeader()
		}
	}
}

// startCheck runs checkFiles, and then reads from the device. A check that hangs takes directory out of service.
func startCheck(directory *datadir.Directory, checkFiles func()) <-chan error {
	result := make(chan error, 1)
	go func() {
		result <- directory.RunOperation(func() error {
			checkFiles()
			return directory.ProbeRead()
		})
	}()
	return result
}

func (c *Checker) listFiles(directory *datadir.Directory) (files []File) {
	for _, store := range c.Stores {
		files = append(files, store.ListFiles(directory)...)
	}
	return files
}
