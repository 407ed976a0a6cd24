package sharedlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/vfs"
)

// ErrEntryLost means that an entry is damaged, or was released and then deleted or overwritten.
var ErrEntryLost = errors.New("the log entry is damaged or released")

// Entry is the position of a message in the log.
type Entry struct {
	file   *logFile
	salt   uint64
	offset int64 // Of the entry's header.
	// SizeBytes omits the header.
	SizeBytes int64
}

// Reader reads entries, and keeps the last file open. It is not safe for concurrent use.
type Reader struct {
	directory vfs.FS
	file      *logFile
	handle    vfs.File // The log's own handle may require aligned reads.
}

// NewReader returns a reader, which the caller must close.
func (l *Log) NewReader() *Reader { return &Reader{directory: l.directory} }

// ReadMessage returns the message of entry.
func (r *Reader) ReadMessage(entry Entry) (*pb.ReplicationEntry, error) {
	data, err := r.readBytes(entry)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		return nil, ErrEntryLost
	}
	if err != nil {
		return nil, fmt.Errorf("read %s at offset %d: %w", entry.file.name, entry.offset, err)
	}
	salt, checksum := binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint32(data[12:])
	payload := data[entryHeaderBytes:]
	if salt != entry.salt || checksum != crc32.Checksum(payload, castagnoli) {
		return nil, ErrEntryLost
	}
	message := new(pb.ReplicationEntry)
	return message, pb.UnmarshalAliasing(payload, message)
}

func (r *Reader) readBytes(entry Entry) ([]byte, error) {
	if r.file != entry.file {
		r.Close()
		handle, err := r.directory.Open(entry.file.name)
		if err != nil {
			return nil, err
		}
		r.file, r.handle = entry.file, handle
	}
	data := make([]byte, entryHeaderBytes+entry.SizeBytes)
	_, err := r.handle.ReadAt(data, entry.offset)
	return data, err
}

// Close closes the open file.
func (r *Reader) Close() {
	if r.handle != nil {
		_ = r.handle.Close()
		r.file, r.handle = nil, nil
	}
}
