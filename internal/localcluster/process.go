package localcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// terminateTimeout is the time that a node has to drain after SIGTERM before it is killed.
const terminateTimeout = 20 * time.Second

// Process is a child process that cannot outlive this one.
type Process struct {
	command *exec.Cmd
	// exited is closed once the process is reaped. command.ProcessState is valid from then on.
	exited chan struct{}
}

// StartProcess runs argv with environment added to that of this process, and appends its output to logPath.
func StartProcess(argv, environment []string, logPath string) (*Process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o640)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(argv[0], argv[1:]...)
	command.Env = append(os.Environ(), environment...)
	command.Stdout, command.Stderr = logFile, logFile
	// A separate process group keeps the terminal's SIGINT from the node. Pdeathsig prevents orphans,
	// and is SIGKILL because a paused process handles no other signal.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}

	child := &Process{command: command, exited: make(chan struct{})}
	startResult := make(chan error)
	go func() {
		// The kernel sends Pdeathsig when the parent thread exits, so that thread must outlive the child.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer close(child.exited)
		startResult <- command.Start()
		_ = command.Wait() // ProcessState holds the exit status.
	}()
	return child, <-startResult
}

// PID returns the process ID.
func (p *Process) PID() int { return p.command.Process.Pid }

func (p *Process) isRunning() bool { return p != nil && !wait.IsClosed(p.exited) }

// sendSignal does nothing if the process has exited.
func (p *Process) sendSignal(signal syscall.Signal) error {
	if !p.isRunning() {
		return nil
	}
	if err := p.command.Process.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

// Kill sends SIGKILL, unless the process has exited, and waits until it is reaped.
func (p *Process) Kill() error {
	if !p.isRunning() {
		return nil
	}
	if err := p.sendSignal(syscall.SIGKILL); err != nil {
		return err
	}
	<-p.exited
	return nil
}

func (c *Cluster) getProcess(node *Node) *Process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return node.process
}

// IsRunning reports whether the process of node exists. A paused node is running.
func (c *Cluster) IsRunning(node *Node) bool { return c.getProcess(node).isRunning() }

// Pause stops node with SIGSTOP.
func (c *Cluster) Pause(node *Node) error { return c.getProcess(node).sendSignal(syscall.SIGSTOP) }

// Resume continues node with SIGCONT.
func (c *Cluster) Resume(node *Node) error { return c.getProcess(node).sendSignal(syscall.SIGCONT) }

// Kill sends SIGKILL to node, if it is running, and waits until it has exited.
func (c *Cluster) Kill(node *Node) error { return c.getProcess(node).Kill() }

// KillAll sends SIGKILL to all nodes before it waits for any. An exit can take longer than an urgent repair.
func (c *Cluster) KillAll(nodes ...*Node) (err error) {
	for _, node := range nodes {
		err = errors.Join(err, c.getProcess(node).sendSignal(syscall.SIGKILL))
	}
	return errors.Join(err, parallel.RunAll(nodes, len(nodes), c.Kill))
}

// Terminate sends SIGTERM to node, paused or not, and waits until it has exited. A node that does not
// exit in time is killed, which is an error.
func (c *Cluster) Terminate(node *Node) error {
	child := c.getProcess(node)
	if !child.isRunning() {
		return nil
	}
	if err := errors.Join(child.sendSignal(syscall.SIGTERM), child.sendSignal(syscall.SIGCONT)); err != nil {
		return err
	}
	select {
	case <-child.exited:
		return nil
	case <-time.After(terminateTimeout):
		timeoutError := fmt.Errorf("%s did not exit within %s of SIGTERM and was killed", node.Name(), terminateTimeout)
		return errors.Join(timeoutError, child.Kill())
	}
}

// Restart is RestartAt on the current address of node.
func (c *Cluster) Restart(node *Node) error { return c.RestartAt(node, node.Address) }

// RestartAt kills node if it is running, and starts it on address. It does not wait for readiness.
func (c *Cluster) RestartAt(node *Node, address string) error {
	if err := c.Kill(node); err != nil {
		return err
	}
	c.mutex.Lock()
	if node.Address != address { // An unchanged address may have concurrent readers.
		node.Address = address
	}
	node.Argv = append(c.config.buildArgv(node, c.id, listAddresses(c.masters)), c.peerSiteArguments...)
	c.mutex.Unlock()

	child, err := StartProcess(node.Argv, c.config.Environment, c.LogPath(node))
	if err != nil {
		return fmt.Errorf("start %s: %w", node.Name(), err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return errors.Join(fmt.Errorf("start %s: cluster is closed", node.Name()), child.Kill())
	}
	node.process, node.PID = child, child.PID()
	return c.writeDescriptionLocked()
}
