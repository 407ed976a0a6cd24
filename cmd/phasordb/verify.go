package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/series"
)

type verifyCommand struct {
	connectionFlags
	Quick       bool     `help:"Check only catalogs and inner nodes, about 3% of the bytes. This does not detect damaged leaves."`
	Range       []uint32 `placeholder:"INDEX" help:"Check only this range. Repeatable."`
	DropDamaged bool     `help:"Remove the damaged data of the selected ranges, so that they can flush again. Intact points below it are first saved under salvage/ in the object store."`
}

func (c *verifyCommand) Run(ctx context.Context) error {
	if c.DropDamaged && (len(c.Range) == 0 || c.Quick) {
		return errors.New("--drop-damaged requires --range, and excludes --quick")
	}
	return c.withClient(ctx, func(connection *client.Client) error {
		progress := newProgressBar(-1, "verifying")
		printedCount := 0
		// Each part is printed before it is dropped, so that a later error cannot hide it.
		printNewDamages := func(partial *client.Verification) {
			for _, damage := range partial.Damages[printedCount:] {
				_ = progress.Clear()
				fmt.Printf("damaged: %s: %s\n", describeDamagedData(damage), damage.Message)
			}
			printedCount = len(partial.Damages)
		}
		result, err := connection.Verify(ctx, client.VerifyOptions{SkipLeaves: c.Quick, Ranges: c.Range, DropDamage: c.DropDamaged,
			OnSalvage: func(saved client.Salvage) {
				_ = progress.Clear()
				fmt.Printf("saved %d points of range %d as Parquet files under %s in the object store; they can include overwritten "+
					"and deleted points, so inspect them before 'phasordb import'\n", saved.PointCount, saved.Range, saved.Prefix)
			},
			OnRange: func(partial *client.Verification) {
				newDamages := partial.Damages[printedCount:]
				if printNewDamages(partial); c.DropDamaged {
					protectDerivedPoints(ctx, connection, newDamages)
				}
				_ = progress.Set64(int64(partial.ReachableBytes))
			}})
		if _ = progress.Finish(); err != nil {
			return err
		}
		printNewDamages(result)
		fmt.Printf("%d streams and %d flushed points in %d ranges\n", result.StreamCount, result.PointCount, cmp.Or(len(c.Range), connection.RangeCount()))
		if len(c.Range) == 0 {
			fmt.Printf("%d objects with %s, of which the trees reference %s\n", result.ObjectCount, humanize.IBytes(result.StoredBytes), humanize.IBytes(result.ReachableBytes))
		}
		if result.RepairedObjectCount > 0 {
			fmt.Printf("repaired %d missing or damaged objects from their other copies\n", result.RepairedObjectCount)
		}
		return c.summarizeDamage(result)
	})
}

// summarizeDamage fails if damage remains.
func (c *verifyCommand) summarizeDamage(result *client.Verification) error {
	var snapshotCount, objectCount uint64
	for _, damage := range result.Damages {
		if damage.Snapshot != "" {
			snapshotCount++
		} else if damage.Object != "" {
			objectCount++
		}
	}
	rangeCount := result.DamageCount - snapshotCount - objectCount
	remainingCount, advice := result.DamageCount, "restore the named objects from a backup"
	switch {
	case result.DamageCount == 0:
		fmt.Println("no damage found")
	case c.DropDamaged:
		// If an owner fails after its commit, the repeated request reports no location.
		fmt.Printf("dropped %d damaged parts; any intact points of them are under salvage/range-INDEX-* in the object store\n", rangeCount)
		remainingCount -= rangeCount
	case rangeCount > 0:
		advice += ", or give the data up with --range INDEX --drop-damaged"
	}
	if snapshotCount > 0 {
		advice += ", or delete the named snapshots"
	}
	if remainingCount > 0 {
		return fmt.Errorf("found %d damaged parts; %s", remainingCount, advice)
	}
	return nil
}

func describeDamagedData(damage client.Damage) string {
	location := fmt.Sprintf("range %d", damage.Range)
	switch {
	case damage.Object != "":
		return fmt.Sprintf("the header or the index of object %q, but none of its points", damage.Object)
	case damage.Snapshot != "" && damage.Interval == series.Interval{}:
		return fmt.Sprintf("snapshot %q", damage.Snapshot)
	case damage.Snapshot != "":
		location += fmt.Sprintf(" of snapshot %q", damage.Snapshot)
	}
	if damage.Stream.ID == (series.StreamID{}) {
		return location
	}
	formatTime := func(timestamp int64) string { return time.Unix(0, timestamp).UTC().Format(time.RFC3339Nano) }
	return fmt.Sprintf("stream %q (%s) in %s, from %s to %s", damage.Stream.Name, damage.Stream.ID, location, formatTime(damage.Interval.Start), formatTime(damage.Interval.End))
}
