package fault

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/bench/history"
	"github.com/bellhaven-photos/bellstore/internal/bench/workload"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
)

const locateTimeout = 10 * time.Second

func (i *Injector) selectNodes(ctx context.Context, fault workload.Fault) (nodes []*localcluster.Node, err error) {
	switch {
	case fault.IsJob():
		return nil, nil
	case !fault.IsServerFault():
		return i.Cluster.Masters(), nil
	case fault.Selector == workload.SelectPrevious:
		nodes = i.previous
	case fault.Selector == workload.SelectHottest:
		nodes, err = i.listHoldersOfHottest(ctx)
	default:
		nodes = i.Cluster.Servers()
		i.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	}
	if fault.Selector != workload.SelectPrevious {
		// Servers that are already down come last, so that each fault adds to the earlier ones.
		isUp := func(node *localcluster.Node) bool { return !i.isDown(node) }
		downNodes := slices.DeleteFunc(slices.Clone(nodes), isUp)
		nodes = append(slices.DeleteFunc(nodes, func(node *localcluster.Node) bool { return slices.Contains(downNodes, node) }), downNodes...)
	}
	if fault.Selector == workload.SelectRack {
		rack := nodes[0].Rack
		nodes = slices.DeleteFunc(nodes, func(node *localcluster.Node) bool { return node.Rack != rack })
	}
	if fault.Count > 0 {
		nodes = nodes[:min(fault.Count, len(nodes))]
	}
	i.previous = nodes
	return nodes, err
}

// listHoldersOfHottest returns the members of the hottest photo's volume, the holder of its shard first.
func (i *Injector) listHoldersOfHottest(ctx context.Context) (nodes []*localcluster.Node, err error) {
	ctx, cancel := context.WithTimeout(ctx, locateTimeout)
	defer cancel()
	hottest, err := i.FindHottest()
	if err != nil {
		return nil, err
	}
	id, err := client.ParseID(hottest.ID)
	if err != nil {
		return nil, err
	}
	placement, err := i.Connection.Photos.Clone().Locate(ctx, id)
	if err != nil {
		return nil, fmt.Errorf("locate the hottest photo: %w", err)
	}
	for _, member := range slices.Concat(placement.Members[placement.ShardIndex:], placement.Members[:placement.ShardIndex]) {
		if node := i.Cluster.FindServer(member.Server); node != nil { // A wiped server has a new ID.
			nodes = append(nodes, node)
		}
	}
	return nodes, nil
}

func (i *Injector) applyAction(ctx context.Context, fault workload.Fault, nodes []*localcluster.Node) (err error) {
	switch {
	case fault.IsJob():
		i.startJob(ctx, fault)
	case fault.Action == workload.SwapAddresses:
		err = i.rotateAddresses(ctx, nodes)
	default:
		for _, node := range nodes {
			err = errors.Join(err, i.applyNodeAction(ctx, fault, node))
		}
	}
	return err
}

func (i *Injector) applyNodeAction(ctx context.Context, fault workload.Fault, node *localcluster.Node) error {
	snapshotPath := filepath.Join(i.SnapshotDirectory, node.Name())
	switch fault.Action {
	case workload.Kill, workload.KillMaster:
		return i.killNode(node)
	case workload.Restart, workload.RestartMaster:
		return i.startNode(ctx, node, node.Address)
	case workload.RestartNewAddress:
		address, err := i.Cluster.AllocateAddress()
		if err != nil {
			return err
		}
		return i.startNode(ctx, node, address)
	case workload.Pause:
		return i.pauseNode(node)
	case workload.Resume:
		return i.resumeNode(ctx, node)
	case workload.WipeDisk:
		return i.restartWithDisk(ctx, node, nil)
	case workload.SnapshotDisk:
		return i.snapshotDisk(ctx, node, snapshotPath)
	case workload.RestoreDisk:
		if _, err := os.Stat(snapshotPath); err != nil {
			return fmt.Errorf("%s has no snapshot: %w", node.Name(), err)
		}
		return i.restartWithDisk(ctx, node, os.DirFS(snapshotPath))
	case workload.CorruptShard:
		return i.corruptShard(node, fault.Selector)
	}
	return fmt.Errorf("action %q does not apply to a node", fault.Action)
}

func (i *Injector) rotateAddresses(ctx context.Context, nodes []*localcluster.Node) (err error) {
	var addresses []string
	for _, node := range nodes {
		addresses = append(addresses, node.Address)
		err = errors.Join(err, i.killNode(node))
	}
	for index, node := range nodes {
		err = errors.Join(err, i.startNode(ctx, node, addresses[(index+1)%len(nodes)]))
	}
	return err
}

func (i *Injector) restartWithDisk(ctx context.Context, node *localcluster.Node, snapshot fs.FS) error {
	if err := i.killNode(node); err != nil {
		return err
	}
	if err := i.disks.replaceDisk(node, snapshot); err != nil {
		return err
	}
	return i.startNode(ctx, node, node.Address)
}

// snapshotDisk pauses node during the copy, so that the snapshot is a state that a crash could leave.
func (i *Injector) snapshotDisk(ctx context.Context, node *localcluster.Node, snapshotPath string) error {
	wasPaused := i.pausedNodes[node]
	err := errors.Join(os.RemoveAll(snapshotPath), i.pauseNode(node), os.CopyFS(snapshotPath, os.DirFS(node.Directory)))
	if wasPaused {
		return err
	}
	return errors.Join(err, i.resumeNode(ctx, node))
}

func (i *Injector) corruptShard(node *localcluster.Node, selector string) error {
	hottest, err := i.FindHottest()
	if err != nil {
		return err
	}
	return i.disks.corruptShard(node, i.random, func(shard history.File) bool {
		return selector != workload.SelectHottest || shard.Volume == hottest.Volume
	})
}
