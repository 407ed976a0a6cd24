package flush

import (
	"context"
	"log/slog"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/tree"
)

// Maintenance is work on trees apart from writes. The zero value is none.
type Maintenance struct {
	tree.Maintenance
	// Settings are those from which ExpireBefore was computed.
	Settings cluster.Settings
}

func (m Maintenance) isEmpty() bool { return m == Maintenance{} }

// MaintainTrees applies an expiry or a relocation to the owned ranges that have no replay.
func (f *Flusher) MaintainTrees(ctx context.Context, work Maintenance) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var affected []*cluster.Range
	for _, record := range f.config.GetState().Ranges {
		isAffected := work.ExpireBefore != nil || work.Relocation.AffectsRange(record.Index)
		if isAffected && record.Owner == f.config.JournalID && len(record.Pending) == 0 && len(record.Root) > 0 {
			affected = append(affected, record)
		}
	}
	return f.config.Committer.commitMaintenance(ctx, affected, work)
}

// DropDamage commits a root without the damaged data of a range, so that its replay and its flushes can proceed.
func (f *Flusher) DropDamage(ctx context.Context, index uint32) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	ranges := f.config.GetState().Ranges
	if int(index) >= len(ranges) || ranges[index].Owner != f.config.JournalID {
		return writebuffer.NewNotServedError(index)
	}
	slog.Warn("dropping the damaged data of a range", "range", index)
	work := Maintenance{Maintenance: tree.Maintenance{DropsDamage: true}}
	return f.config.Committer.commitMaintenance(ctx, ranges[index:index+1], work)
}

// commitMaintenance commits new roots at unchanged positions. A failure does not
// count against the node's health: damage in old data must not get it sealed.
func (c *Committer) commitMaintenance(ctx context.Context, ranges []*cluster.Range, work Maintenance) error {
	if len(ranges) == 0 {
		return nil
	}
	updates := make([]writebuffer.Update, len(ranges))
	for position, record := range ranges {
		updates[position] = writebuffer.Update{Base: record, Sequence: record.Flushed.Sequence}
	}
	unreadable, err := c.flushTrees(ctx, updates, work)
	if unreadable != nil {
		return unreadable
	}
	return err
}
