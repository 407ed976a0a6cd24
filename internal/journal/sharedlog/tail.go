package sharedlog

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/vfs"
)

// ReadTails first searches for the summary of a file in its last Config.FileBytes/summarySearchDivisor.
const summarySearchDivisor = 256

// ErrUnreadable means that the disk has failed to read a file, as it can for a time.
var ErrUnreadable = errors.New("a file of the log is unreadable")

// Tail is the end of one journal in the log.
type Tail struct {
	// Commit is the highest commit index of any record.
	Commit uint64
	// Records has the intact records after Commit, in ascending order.
	Records []*pb.Record
}

// recordLocation describes an entry of a file without its body.
type recordLocation struct {
	Journal, Sequence, Commit uint64
	Offset, SizeBytes         int64
}

func locateRecord(message *pb.ReplicationEntry, entry Entry) recordLocation {
	return recordLocation{message.Journal, message.Record.GetSequence(), message.Record.GetCommit(), entry.offset, entry.SizeBytes}
}

func findCommits(lists ...[]recordLocation) map[uint64]uint64 {
	commits := map[uint64]uint64{}
	for _, locations := range lists {
		for _, location := range locations {
			commits[location.Journal] = max(commits[location.Journal], location.Commit)
		}
	}
	return commits
}

// selectUncommitted returns the records that no other one of locations names as committed.
// A record follows its own commit index, so the result has the highest one of each journal.
func selectUncommitted(locations []recordLocation) (uncommitted []recordLocation) {
	commits := findCommits(locations)
	for _, location := range locations {
		if location.Sequence > commits[location.Journal] {
			uncommitted = append(uncommitted, location)
		}
	}
	return uncommitted
}

// appendSummary ends a file whose entries are locations. No entry may follow it under salt.
func appendSummary(buffer []byte, salt uint64, locations []recordLocation) []byte {
	payload, _ := binary.Append(nil, binary.LittleEndian, selectUncommitted(locations)) // The type has a fixed size.
	if len(payload) == 0 {
		return buffer
	}
	start := len(buffer)
	buffer = append(append(buffer, make([]byte, entryHeaderBytes)...), payload...)
	putEntryHeader(buffer[start:], ^salt)
	return buffer
}

// summarizedFile has the result of selectUncommitted for a file.
type summarizedFile struct {
	file      *logFile
	salt      uint64
	locations []recordLocation
}

// ReadTails returns the tail of each journal in a log that is not open. Unlike Open, it reads only the
// summary of a closed file. It returns ErrUnreadable instead of a result that may omit a record.
func ReadTails(directory vfs.FS, config Config) (map[uint64]Tail, error) {
	names, err := directory.List()
	if err != nil {
		return nil, err
	}
	names = slices.DeleteFunc(names, func(name string) bool { _, isLog := parseFileNumber(name); return !isLog })
	files := make([]summarizedFile, len(names))
	err = config.Scheduler.ForEach(context.Background(), len(names), maxConcurrentScans, func(_ context.Context, index int) error {
		files[index].file = &logFile{name: names[index]}
		if err := files[index].readLocations(directory, config.FileBytes); err != nil {
			return fmt.Errorf("read %s: %w", names[index], err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return readUncommitted(directory, files)
}

func readUncommitted(directory vfs.FS, files []summarizedFile) (map[uint64]Tail, error) {
	lists := make([][]recordLocation, len(files))
	for index, file := range files {
		lists[index] = file.locations
	}
	commits, records := findCommits(lists...), map[uint64][]*pb.Record{}
	reader := &Reader{directory: directory}
	defer reader.Close()
	for _, file := range files {
		for _, location := range file.locations {
			if location.Sequence <= commits[location.Journal] {
				continue
			}
			message, err := reader.ReadMessage(Entry{file.file, file.salt, location.Offset, location.SizeBytes})
			if err == nil {
				records[location.Journal] = append(records[location.Journal], message.Record)
			} else if !errors.Is(err, ErrEntryLost) { // Open also skips a damaged entry.
				return nil, markUnreadable(err)
			}
		}
	}
	tails := map[uint64]Tail{}
	for journal, commit := range commits {
		sorted := slices.SortedFunc(slices.Values(records[journal]), func(a, b *pb.Record) int { return cmp.Compare(a.Sequence, b.Sequence) })
		tails[journal] = Tail{commit, slices.CompactFunc(sorted, func(a, b *pb.Record) bool { return a.Sequence == b.Sequence })}
	}
	return tails, nil
}

// readLocations scans the whole file if that has no intact summary.
func (f *summarizedFile) readLocations(directory vfs.FS, fileBytes int64) error {
	handle, err := openDurable(directory, f.file.name)
	if err != nil {
		return err
	}
	defer handle.Close()
	size, err := handle.Size()
	if err != nil {
		return err
	}
	header, err := readSection(handle, 0, min(size, fileHeaderBytes))
	if err != nil {
		return err
	}
	if isIntact, err := checkFileHeader(header); !isIntact {
		return err
	}
	f.salt = getSalt(header)
	// A reused file can extend beyond its summary, which follows the first write that reached fileBytes.
	searchBytes := fileBytes / summarySearchDivisor
	starts := []int64{max(size-searchBytes, 0), max(min(size, fileBytes)-searchBytes, 0), 0}
	var data []byte
	for _, start := range slices.Compact(starts) {
		if data, err = readSection(handle, start, size); err != nil {
			return err
		}
		if payloads := findPayloads(data, ^f.salt); len(payloads) > 0 {
			f.locations = make([]recordLocation, len(payloads[0])/binary.Size(recordLocation{}))
			_, err := binary.Decode(payloads[0], binary.LittleEndian, f.locations)
			return err
		}
	}
	_, err = visitEntries(f.file, data, func(message *pb.ReplicationEntry, entry Entry) {
		f.locations = append(f.locations, locateRecord(message, entry))
	})
	f.locations = selectUncommitted(f.locations)
	return err
}

func readSection(file io.ReaderAt, start, end int64) ([]byte, error) {
	data := make([]byte, end-start)
	_, err := io.ReadFull(io.NewSectionReader(file, start, end-start), data)
	return data, markUnreadable(err)
}

// markUnreadable takes the result of a read. A failed sync must not be retried, so it is no ErrUnreadable.
func markUnreadable(err error) error {
	if errors.Is(err, syscall.EIO) {
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return err
}
