package simulation

import (
	"context"
	"maps"
	"slices"
	"strings"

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
	_, err := callAnyNode(c, "backup-data", (*nodeService).BackUpData, &pb.BackUpDataRequest{Destination: "backup"})
	roots, _ := c.verifyBackup()
	if err == nil {
		c.count("checked backups")
		checkCut(c.checker.readRoots(c.BackupBucket.Objects, roots), nil)
	}
	return err == nil
}

// verifyBackup reads all that the last backup and its snapshots reach. It returns its roots, and the objects that it does not need.
func (c *Cluster) verifyBackup() (roots snapshot.Roots, unneeded []string) {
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
		if verified.ReachableBytes[info.Name] == 0 && info.Name != newest.Name && !strings.HasPrefix(info.Name, "backup/") {
			unneeded = append(unneeded, info.Name)
		}
	}
	return versions[0], unneeded
}
