package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/phasordb/phasordb/internal/journal/segment"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/series"
)

// partialFileName holds the parts of a segment file that a repair has received.
const partialFileName = "repair" + vfs.TemporarySuffix

// copySegmentFile verifies the file of a segment while it writes it to output.
// It reports whether the file is intact, and marks the segment if not. err is an error of output.
func (s *Store) copySegmentFile(output io.Writer, stored *storedSegment) (isIntact bool, err error) {
	var size int64
	file, err := s.directory.Open(stored.getFileName())
	if err == nil {
		defer file.Close()
		size, err = file.Size()
	}
	if err == nil {
		_, err = segment.CopyVerified(output, file, size)
	}
	if errors.Is(err, segment.ErrOutput) {
		return false, err
	}
	if err != nil {
		_ = s.markDamaged(stored, err)
	}
	return err == nil, nil
}

// sendSegmentFile never sends the end of a damaged file. Another peer may have an intact copy.
func (s *Store) sendSegmentFile(stored *storedSegment, request *pb.FetchRequest, send func(*pb.ReplicationEntry) error) error {
	sender := &fileSender{request: request, send: send}
	isIntact, err := s.copySegmentFile(sender, stored)
	if !isIntact {
		return err
	}
	if sender.offset == 0 {
		return send(&pb.ReplicationEntry{Journal: request.Journal, SegmentFile: sender.unsent})
	}
	return sender.sendPart(true)
}

// fileSender is an io.Writer that sends full parts, if the request accepts parts.
type fileSender struct {
	request *pb.FetchRequest
	send    func(*pb.ReplicationEntry) error
	offset  int64 // Of unsent in the file.
	unsent  []byte
}

func (f *fileSender) Write(data []byte) (int, error) {
	if f.request.AcceptsParts && len(f.unsent) >= targetResponseBytes {
		if err := f.sendPart(false); err != nil {
			return 0, err
		}
	}
	f.unsent = append(f.unsent, data...)
	return len(data), nil
}

func (f *fileSender) sendPart(isLast bool) error {
	part := &pb.FilePart{Offset: f.offset, Data: f.unsent, IsLast: isLast}
	f.offset += int64(len(f.unsent))
	f.unsent = nil
	return f.send(&pb.ReplicationEntry{Journal: f.request.Journal, SegmentPart: part})
}

// repairPart stores a part of a segment file, and installs the file after its last part.
func (s *Store) repairPart(j *journal, part *pb.FilePart) error {
	if part.Offset != 0 && part.Offset != s.partialFileBytes {
		return series.Errorf(series.CodeInvalid, "segment file continues at offset %d, expected %d",
			part.Offset, s.partialFileBytes)
	}
	openFile := s.directory.Open
	if part.Offset == 0 {
		openFile = s.directory.Create
	}
	file, err := openFile(partialFileName)
	if err != nil {
		return WrapDiskError(err)
	}
	defer file.Close()
	s.partialFileBytes = part.Offset + int64(len(part.Data))
	if _, err := file.WriteAt(part.Data, part.Offset); err != nil || !part.IsLast {
		return WrapDiskError(err)
	}
	index, err := segment.CopyVerified(io.Discard, file, s.partialFileBytes)
	if err != nil {
		return err
	}
	return s.repairSegment(j, index, func(name string) error {
		if err := file.Sync(); err != nil {
			return err
		}
		if err := s.directory.Rename(partialFileName, name); err != nil {
			return err
		}
		s.partialFileBytes = 0
		return s.directory.SyncDirectory()
	})
}

// EndRepair follows the last ApplyRepair for one Fetch. It deletes the parts of a file that was not installed.
func (s *Store) EndRepair() error {
	if s.partialFileBytes == 0 {
		return nil
	}
	s.partialFileBytes = 0
	if err := s.directory.Remove(partialFileName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return WrapDiskError(fmt.Errorf("delete %s: %w", partialFileName, err))
	}
	return nil
}
