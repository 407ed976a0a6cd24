package simulation

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/control/snapshot"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/tree"
)

const checkBackup = "the last backup is complete"

var backupOperation = makeFault("data backup", func(c *Cluster) { c.startOperation(func() { c.BackUpData() }) })

// BackUpData updates and checks the backup in BackupBucket, and reports whether that was acknowledged.
func (c *Cluster) BackUpData() bool {
	c.BackupBucket.OnDelete = func([]string) { c.verifyBackup() }
	checkCut := c.checker.beginCut()
	earlierSnapshots := c.checker.snapshots
	_, err := callAnyNode(c, "backup-data", (*nodeService).BackUpData, &pb.BackUpDataRequest{Destination: "backup"})
	state, _ := c.verifyBackup()
	if err == nil {
		c.count("checked backups")
		checkCut(c.checker.readRoots(c.BackupBucket.Objects, state.ListRoots()), nil)
		for _, kept := range c.checker.snapshots {
			if slices.Contains(earlierSnapshots, kept) && state.FindSnapshot(kept.ID) == nil {
				c.Fail(checkBackup, "it lacks snapshot %q", kept.Name)
			}
		}
	}
	return err == nil
}

// verifyBackup reads all that the last backup and its snapshots reach. It returns its state, and the objects that it does not need.
func (c *Cluster) verifyBackup() (_ *cluster.State, unneeded []string) {
	ctx, objects := context.Background(), c.BackupBucket.Objects
	entries, _ := checkpoint.List(ctx, objects) // A store in memory does not fail.
	newest, isFound := checkpoint.FindNewest(entries)
	if !isFound {
		return nil, nil
	}
	state, err := checkpoint.Read(ctx, objects, newest)
	if !c.requireNoError(err) {
		return nil, nil
	}
	verified := tree.Verification{ReachableBytes: map[string]int64{}}
	versions := []snapshot.Roots{state.ListRoots()}
	for _, record := range state.ListSnapshots() {
		snapshotRoots, err := snapshot.ReadManifest(ctx, objects, record.ID)
		c.requireNoError(err)
		versions = append(versions, snapshotRoots)
		verified.ReachableBytes[snapshot.FormatManifestName(record.ID)]++
	}
	trees := tree.NewSerialStore(c.operator.Process.GetScheduler(), objects)
	for _, version := range versions {
		for index, root := range version {
			c.requireNoError(trees.VerifyRange(ctx, uint32(index), root, &verified))
		}
	}
	if len(verified.Damages) > 0 {
		c.Fail(checkBackup, "%+v, among the objects %v", verified.Damages[0], slices.Sorted(maps.Keys(verified.ReachableBytes)))
	}
	for _, info := range c.BackupBucket.ListObjects("") {
		isCheckpoint := info.Name == newest.Name || info.Name == newest.Name+"-copy"
		if verified.ReachableBytes[info.Name] == 0 && !isCheckpoint && !strings.HasPrefix(info.Name, "backup/") {
			unneeded = append(unneeded, info.Name)
		}
	}
	return state, c.omitUndoObjects(trees, state, unneeded)
}

// omitUndoObjects returns those of names that the garbage collector would not keep for an undo log of state.
func (c *Cluster) omitUndoObjects(trees *tree.Store, state *cluster.State, names []string) []string {
	ctx, isRetained := context.Background(), map[string]bool{}
	getRoots := func(index uint32) [][]byte { return [][]byte{state.Ranges[index].Root} }
	c.requireNoError(trees.VisitObjectIndexes(ctx, names, func(indexes []*tree.ObjectIndex) error {
		usages, err := trees.MeasureUsage(ctx, indexes, getRoots, func(tree.Usage) bool { return false })
		for position, usage := range usages {
			isRetained[indexes[position].Name] = usage.IsRetained
		}
		return err
	}))
	return slices.DeleteFunc(names, func(name string) bool { return isRetained[name] })
}
