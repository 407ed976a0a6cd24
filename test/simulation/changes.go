package simulation

import (
	"context"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/simulation/model"
)

const checkChanges = "the changed intervals since a root cover every later mutation"

// checkChangedIntervals compares r with an earlier record of its range, which it then sometimes replaces.
func (k *checker) checkChangedIntervals(r *cluster.Range) {
	history := k.ranges[r.Index]
	earlier := history.earlier
	if earlier == nil || k.cluster.loop.DrawChance(0.5) {
		history.earlier = r
	}
	if earlier == nil || !earlier.Flushed.Before(r.Flushed) {
		return
	}
	for _, target := range k.streams {
		if target.rangeIndex != r.Index {
			continue
		}
		coveredTimes, err := k.readChangedTimes(target, earlier.Root, r.Root)
		k.cluster.requireNoError(err)
		for _, write := range target.writes[target.countWritesUpTo(earlier.Flushed):target.countWritesUpTo(r.Flushed)] {
			if k.isReplayed(target, write) && write.mutation.Times&^coveredTimes != 0 {
				k.cluster.Fail(checkChanges, "stream %d omits %+v since %v", target.index, write.mutation, earlier.Flushed)
			}
		}
	}
}

func (k *checker) readChangedTimes(target *stream, earlierRoot, root []byte) (times uint64, _ error) {
	since, err := tree.GetVersion(earlierRoot)
	if err != nil || since == 0 { // The next flush may be of format version 1 too.
		return model.AllTimes, err
	}
	trees := tree.NewSerialStore(k.cluster.operator.Process.GetScheduler(), k.cluster.Bucket.Objects)
	changes, err := trees.OpenChanges(context.Background(), tree.RangeState{Root: root}, target.ID, since, series.AllTime)
	if err != nil {
		return 0, err
	}
	err = changes.VisitIntervals(context.Background(), func(changed series.Interval) error {
		times |= makeClippedSet(changed)
		return nil
	})
	return times, err
}

// makeClippedSet is makeIntervalSet for an interval that can exceed the timestamps of the model.
func makeClippedSet(interval series.Interval) uint64 {
	return makeIntervalSet(&pb.Interval{Start: max(interval.Start, firstTime), End: min(interval.End, firstTime+model.TimeCount)})
}
