package store

import (
	"errors"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/sharedlog"
	"github.com/phasordb/phasordb/internal/pb"
)

// Tails has the end of each journal on a disk whose log is not yet indexed.
type Tails map[cluster.JournalID]sharedlog.Tail

// MakeSealResponse returns what Store.Seal will report of the journal id, without LostDisk.
func (t Tails) MakeSealResponse(id cluster.JournalID) *pb.SealResponse {
	return &pb.SealResponse{Abstains: true, Commit: t[id].Commit, Tail: t[id].Records}
}

// publishTails requires the freed spans and the segment files, which can have later records than the log.
func (r *Recovery) publishTails(publish func(Tails)) error {
	if publish == nil {
		return nil
	}
	logged, err := sharedlog.ReadTails(r.store.directory, r.makeLogConfig())
	if errors.Is(err, sharedlog.ErrUnreadable) {
		return nil // restoreLog continues without that file.
	}
	if err != nil {
		return err
	}
	tails := Tails{}
	for id, tail := range logged {
		tails[cluster.JournalID(id)] = tail
	}
	for id, j := range r.store.journals {
		commit := max(tails[id].Commit, j.commit)
		isCommitted := func(record *pb.Record) bool { return record.Sequence <= commit }
		tails[id] = sharedlog.Tail{Commit: commit, Records: slices.DeleteFunc(tails[id].Records, isCommitted)}
	}
	publish(tails)
	return nil
}
