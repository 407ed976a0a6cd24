package table

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/phasordb/phasordb/series"
)

const (
	spoolMemoryBytes = 2 << 20
	maxSpoolBytes    = 4 << 30
	spoolPartBytes   = 256 << 10
)

// spool holds bytes that are produced before their position in the output is
// reached. Beyond spoolMemoryBytes, it uses a temporary file.
type spool struct {
	memory []byte
	file   *os.File
	size   int64
}

// extent is a byte range of a spool.
type extent struct{ offset, length int64 }

func (s *spool) append(data []byte) (extent, error) {
	appended := extent{s.size, int64(len(data))}
	if s.size += appended.length; s.size <= spoolMemoryBytes {
		s.memory = append(s.memory, data...)
		return appended, nil
	}
	if s.size > maxSpoolBytes {
		return appended, series.Errorf(series.CodeTooLarge,
			"the result needs more than %d bytes of temporary space in this format; use csv, arrow or parquet", int64(maxSpoolBytes))
	}
	if s.file == nil {
		file, err := os.CreateTemp("", "phasordb-spool-*")
		if err != nil {
			return appended, fmt.Errorf("create a spool file: %w", err)
		}
		s.file = file
		_ = os.Remove(file.Name()) // Where the system permits this, a crash leaves no file.
	}
	_, err := s.file.WriteAt(data, appended.offset)
	return appended, err
}

// read returns an extent that append returned. The result may alias buffer.
func (s *spool) read(source extent, buffer []byte) ([]byte, error) {
	if end := source.offset + source.length; end <= int64(len(s.memory)) {
		return append(buffer[:0], s.memory[source.offset:end]...), nil
	}
	buffer = append(buffer[:0], make([]byte, source.length)...)
	if _, err := s.file.ReadAt(buffer, source.offset); err != nil {
		return nil, errors.Join(io.ErrUnexpectedEOF, err)
	}
	return buffer, nil
}

func (s *spool) release() {
	if s.file != nil {
		_ = s.file.Close()
		_ = os.Remove(s.file.Name())
	}
}

// SpoolWriter holds a whole output until it is complete. The zero value is empty.
type SpoolWriter struct {
	spool   spool
	extents []extent
}

// Write fails with series.CodeTooLarge at the limit of the temporary space.
func (w *SpoolWriter) Write(data []byte) (int, error) {
	for part := range slices.Chunk(data, spoolPartBytes) {
		appended, err := w.spool.append(part)
		if err != nil {
			return 0, err
		}
		w.extents = append(w.extents, appended)
	}
	return len(data), nil
}

// Size returns the number of bytes that were written.
func (w *SpoolWriter) Size() int64 { return w.spool.size }

// CopyTo writes all bytes to output.
func (w *SpoolWriter) CopyTo(output io.Writer) (err error) {
	var buffer []byte
	for _, source := range w.extents {
		if buffer, err = w.spool.read(source, buffer); err == nil {
			_, err = output.Write(buffer)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Release deletes the temporary file.
func (w *SpoolWriter) Release() { w.spool.release() }
