package ingest

import (
	"context"

	"github.com/phasordb/phasordb/internal/platform/formernames"
	"github.com/phasordb/phasordb/series"
)

// checkFormerNames refuses a layout whose client has derived an ID as release 0.4.0 did, unless that is the ID of its name in
// this cluster. It also refuses a status stream with an ID of its own, until the record makes queries search for it.
// It requires the mutex, so a write either precedes a call of WaitForAcceptedWrites or sees the state of its caller.
func (s *Sequencer) checkFormerNames(layout *boundLayout) error {
	if err := checkReservedNames(layout, s.config.GetState().Settings.ReservedNames); err != nil {
		return err
	}
	if len(layout.formerStreams) == 0 && len(layout.ownStatusStreams) == 0 {
		return nil
	}
	record := s.config.GetState().GetFormerNames()
	if record == layout.checkedFormerNames {
		return nil
	}
	for _, stream := range layout.formerStreams {
		if err := record.CheckLiteralWrite(stream); err != nil {
			return err
		}
	}
	for _, stream := range layout.ownStatusStreams {
		if err := record.CheckOwnStatusWrite(stream); err != nil {
			s.config.OwnStatusRefused.Notify()
			return err
		}
	}
	layout.checkedFormerNames = record
	return nil
}

// checkReservedNames refuses a layout with the derived ID of a reserved name. Its client has resolved that name before the cluster added it to the record.
func checkReservedNames(layout *boundLayout, reserved formernames.Record) error {
	if reserved == layout.checkedReservedNames {
		return nil
	}
	for _, described := range layout.streams {
		if name := described.ToSeries().WithCanonicalName().Name; !series.IsPlainName(name) && reserved.ContainsName(name) {
			return series.Errorf(series.CodeUnavailable, "stream %q keeps the ID that release 0.4.0 has given it; resolve the name again", name)
		}
	}
	layout.checkedReservedNames = reserved
	return nil
}

// WaitForAcceptedWrites returns when all mutations that have a position in the journal are committed.
func (s *Sequencer) WaitForAcceptedWrites(ctx context.Context) error {
	s.mutex.Lock()
	latest := &source{portionCount: s.portionCount}
	s.mutex.Unlock()
	return s.waitForCommits(ctx, latest)
}
