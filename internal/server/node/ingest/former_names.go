package ingest

import "context"

// checkFormerNames refuses a layout whose client has derived an ID as release 0.4.0 did, unless that is the ID of its name in
// this cluster. It also refuses a status stream with an ID of its own, until the record makes queries search for it.
// It requires the mutex, so a write either precedes a call of WaitForAcceptedWrites or sees the state of its caller.
func (s *Sequencer) checkFormerNames(layout *boundLayout) error {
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

// WaitForAcceptedWrites returns when all mutations that have a position in the journal are committed.
func (s *Sequencer) WaitForAcceptedWrites(ctx context.Context) error {
	s.mutex.Lock()
	latest := &source{portionCount: s.portionCount}
	s.mutex.Unlock()
	return s.waitForCommits(ctx, latest)
}
