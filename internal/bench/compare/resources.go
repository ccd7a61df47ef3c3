package compare

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/internal/autotune"
)

const (
	diskProbeWriteSize = 1 << 20
	replicaCount       = 3
)

// measureCPU records the CPU time that each of the operations of action took. No process may start or
// end meanwhile.
func (t *trial) measureCPU(label label, action func() (operationCount float64, err error)) error {
	initialServerSeconds, initialError := t.sumOverProcesses(procfs.ProcStat.CPUTime)
	initialDriverTime := autotune.GetProcessCPUTime()
	operationCount, actionError := action()
	driverSeconds := (autotune.GetProcessCPUTime() - initialDriverTime).Seconds()
	serverSeconds, finalError := t.sumOverProcesses(procfs.ProcStat.CPUTime)
	if err := cmp.Or(initialError, actionError, finalError); err != nil {
		return err
	}
	serverSeconds -= initialServerSeconds
	t.recordFigure(label, unitServerCPU, 1e6*serverSeconds/operationCount)
	t.recordFigure(label, unitTotalCPU, 1e6*(serverSeconds+driverSeconds)/operationCount)
	return nil
}

func (t *trial) sumOverProcesses(getValue func(procfs.ProcStat) float64) (sum float64, err error) {
	for _, pid := range t.system.ListPIDs() {
		process, err := procfs.NewProc(pid)
		if err != nil {
			return 0, fmt.Errorf("process %d has exited: %w", pid, err)
		}
		stat, err := process.Stat()
		if err != nil {
			return 0, err
		}
		sum += getValue(stat)
	}
	return sum, nil
}

// measureDisk records the upload rate at which the disk would be saturated: that of one synced append
// stream per server, divided among the replicas. It writes as many bytes as the uploads do, so that a
// cache of the device absorbs the same share of both.
func (t *trial) measureDisk(context.Context) error {
	defer unix.Sync()
	block := make([]byte, diskProbeWriteSize)
	_, _ = rand.Read(block) // crypto/rand.Read never fails.
	var writtenBytes atomic.Int64
	var writers errgroup.Group
	start := time.Now()
	for range t.ServerCount {
		file, err := os.CreateTemp(t.directory, "disk-probe-")
		if err != nil {
			return errors.Join(err, writers.Wait())
		}
		defer os.Remove(file.Name())
		defer file.Close()
		writers.Go(func() (err error) {
			for err == nil && writtenBytes.Load() < replicaCount*t.DatasetBytes {
				_, err = file.Write(block)
				err = cmp.Or(err, unix.Fdatasync(int(file.Fd())))
				writtenBytes.Add(diskProbeWriteSize)
			}
			return err
		})
	}
	if err := writers.Wait(); err != nil {
		return fmt.Errorf("measure the disk: %w", err)
	}
	meanPhotoBytes := float64(t.DatasetBytes) / float64(t.photoCount)
	t.recordFigure(label{measure: measureUpload}, unitDiskLimit, float64(writtenBytes.Load())/time.Since(start).Seconds()/replicaCount/meanPhotoBytes)
	return nil
}
