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
	DropDamaged bool     `help:"Permanently delete the damaged data of the selected ranges, so that they can flush again."`
}

func (c *verifyCommand) Run(ctx context.Context) error {
	if c.DropDamaged && (len(c.Range) == 0 || c.Quick) {
		return errors.New("--drop-damaged requires --range, and excludes --quick")
	}
	return c.withClient(ctx, func(connection *client.Client) error {
		progress := newProgressBar(-1, "verifying")
		result, err := connection.Verify(ctx, client.VerifyOptions{SkipLeaves: c.Quick, Ranges: c.Range, DropDamage: c.DropDamaged,
			OnRange: func(partial *client.Verification) { _ = progress.Set64(int64(partial.ReachableBytes)) }})
		if _ = progress.Finish(); err != nil {
			return err
		}
		for _, damage := range result.Damages {
			fmt.Printf("damaged: %s: %s\n", describeDamagedData(damage), damage.Message)
		}
		fmt.Printf("%d streams and %d flushed points in %d ranges\n", result.StreamCount, result.PointCount, cmp.Or(len(c.Range), connection.RangeCount()))
		if len(c.Range) == 0 {
			fmt.Printf("%d objects with %s, of which the trees reference %s\n", result.ObjectCount, humanize.IBytes(result.StoredBytes), humanize.IBytes(result.ReachableBytes))
		}
		switch {
		case result.DamageCount == 0:
			fmt.Println("no damage found")
		case c.DropDamaged:
			fmt.Printf("dropped %d damaged parts\n", result.DamageCount)
		default:
			return fmt.Errorf("found %d damaged parts; restore the named objects from a backup, or give the data up with --range INDEX --drop-damaged", result.DamageCount)
		}
		return nil
	})
}

func describeDamagedData(damage client.Damage) string {
	if damage.Stream.ID == (series.StreamID{}) {
		return fmt.Sprintf("range %d", damage.Range)
	}
	formatTime := func(timestamp int64) string { return time.Unix(0, timestamp).UTC().Format(time.RFC3339Nano) }
	return fmt.Sprintf("stream %q (%s) in range %d, from %s to %s", damage.Stream.Name, damage.Stream.ID, damage.Range, formatTime(damage.Interval.Start), formatTime(damage.Interval.End))
}
