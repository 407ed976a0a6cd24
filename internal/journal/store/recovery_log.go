package store

import (
	"fmt"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/journal/sharedlog"
	"github.com/phasordb/phasordb/internal/pb"
)

func (r *Recovery) makeLogConfig() sharedlog.Config {
	config := r.store.config
	return sharedlog.Config{
		FileBytes:     min(config.LogFileBytes, max(config.QuotaBytes, minDirectoryBytes)/logFileDivisor),
		MaxSpareBytes: min(maxSpareLogBytes, config.QuotaBytes/8), Random: config.Random, Scheduler: config.Scheduler,
	}
}

func (r *Recovery) restoreLog() (err error) {
	r.store.log, err = sharedlog.Open(r.store.directory, r.makeLogConfig(), r.restoreRecord)
	return err
}

// restoreRecord is a sharedlog.RestoreFunc. The record starts as evicted.
func (r *Recovery) restoreRecord(message *pb.ReplicationEntry, entry sharedlog.Entry) (isLive bool) {
	layouts, layoutError := record.DecodeLayouts(message.Record.GetBody())
	s := r.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	j := r.getJournal(cluster.JournalID(message.Journal))
	if validateRecord(message.Record) != nil {
		return false
	}
	isLive = s.addRecord(j, message.Record, loggedRecord{sequence: message.Record.Sequence, entry: entry})
	if !isLive {
		return false
	}
	if layoutError != nil {
		r.coverageError = fmt.Errorf("decode record %d of journal %v: %w", message.Record.Sequence, j.id, layoutError)
	}
	for _, layout := range layouts {
		for _, column := range layout.Columns {
			r.addCoverage(j, cluster.RangeEpoch{Range: column.Range, Epoch: column.Epoch})
		}
	}
	return true
}

func (r *Recovery) addCoverage(j *journal, key cluster.RangeEpoch) {
	if r.coverage[j] == nil {
		r.coverage[j] = map[cluster.RangeEpoch]bool{}
	}
	r.coverage[j][key] = true
}

// loadTails reads the uncommitted records, which a seal needs in memory.
func (r *Recovery) loadTails() error {
	s := r.store
	for _, j := range s.listJournals() {
		for _, stored := range j.segments {
			tail := stored.records[stored.searchRecords(j.commit+1):]
			records, err := s.loadRecords(stored, tail)
			if err != nil {
				return err
			}
			for index, loaded := range records {
				tail[index].cached = loaded
				s.memoryBytes += tail[index].getMemoryBytes()
			}
		}
	}
	return nil
}
