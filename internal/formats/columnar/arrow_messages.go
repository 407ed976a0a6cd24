package columnar

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"

	"github.com/phasordb/phasordb/internal/formats/arrowstream"
)

// This file keeps the damaged lengths of a file from the Arrow library, because Go cannot recover from exhausted memory.

const (
	maxMetadataBytes = 64 << 20
	// maxRecordBatchBytes bounds a record batch, and each of its buffers after decompression.
	maxRecordBatchBytes int64 = 4 << 30
	// maxCompressionRatio is that of Zstandard, whose shortest block has 4 bytes for 128 KiB.
	maxCompressionRatio = 1 << 15
	// firstReadBytes is the most that is allocated for a declared length before any of its bytes have arrived.
	firstReadBytes     = 16 << 20
	continuationMarker = math.MaxUint32
	// A file ends with the uint32 length of its footer, and a magic number.
	arrowTrailerBytes = 4 + int64(len("ARROW1"))
)

// boundedAllocator panics at the damaged length of a compressed buffer. That panic becomes an error.
type boundedAllocator struct {
	memory.GoAllocator
	// inputBytes is the length of the file, or of the messages of a stream so far.
	inputBytes int64
}

func (a *boundedAllocator) Allocate(size int) []byte {
	if limit := min(a.inputBytes*maxCompressionRatio, maxRecordBatchBytes); int64(size) > limit {
		panic(fmt.Sprintf("a buffer has %d bytes, the limit is %d", size, limit))
	}
	return a.GoAllocator.Allocate(size)
}

// messageReader is an ipc.MessageReader of verified messages.
type messageReader struct {
	input     *bufio.Reader
	allocator boundedAllocator
	// hasEndMarker is set if the last call of Message read an end-of-stream marker.
	hasEndMarker bool
}

func (*messageReader) Retain()  {}
func (*messageReader) Release() {}

func (r *messageReader) Message() (*ipc.Message, error) {
	_, peekError := r.input.Peek(1)
	if r.hasEndMarker = false; peekError != nil {
		return nil, peekError
	}
	metadata, bodyBytes, err := readVerifiedMetadata(r.input)
	r.hasEndMarker = errors.Is(err, io.EOF)
	if err != nil {
		return nil, err
	}
	body, err := readDeclaredBytes(r.input, bodyBytes, maxRecordBatchBytes)
	if err != nil {
		return nil, fmt.Errorf("read a record batch: %w", err)
	}
	r.allocator.inputBytes += int64(len(metadata) + len(body))
	return ipc.NewMessage(memory.NewBufferBytes(metadata), memory.NewBufferBytes(body)), nil
}

// readVerifiedMetadata reads a message up to its body. It returns io.EOF at the end of a stream.
func readVerifiedMetadata(input io.Reader) (metadata []byte, bodyBytes int64, err error) {
	var length uint32
	err = binary.Read(input, binary.LittleEndian, &length)
	if err == nil && length == continuationMarker {
		if err = binary.Read(input, binary.LittleEndian, &length); errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
	}
	if err != nil {
		return nil, 0, err
	}
	if length == 0 {
		return nil, 0, io.EOF
	}
	if metadata, err = readDeclaredBytes(input, int64(length), maxMetadataBytes); err != nil {
		return nil, 0, fmt.Errorf("read the metadata of a message: %w", err)
	}
	bodyBytes, err = arrowstream.VerifyMessage(metadata)
	return metadata, bodyBytes, err
}

// readDeclaredBytes allocates in proportion to the bytes that exist, and not to length. It never returns io.EOF.
func readDeclaredBytes(input io.Reader, length, maxLength int64) ([]byte, error) {
	if length < 0 || length > maxLength {
		return nil, fmt.Errorf("its length is %d bytes, the limit is %d", length, maxLength)
	}
	var data []byte
	for offset := 0; offset < int(length); offset = len(data) {
		end := min(int(length), max(firstReadBytes, 4*offset))
		data = slices.Grow(data, end-offset)[:end:end]
		if count, err := io.ReadFull(input, data[offset:]); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil, fmt.Errorf("it ends after %d of %d bytes", offset+count, length)
		} else if err != nil {
			return nil, err
		}
	}
	return data, nil
}

// verifyArrowFile verifies the footer, and the metadata of each message that it lists.
func verifyArrowFile(file *io.SectionReader) error {
	footerEnd := file.Size() - arrowTrailerBytes
	var length uint32
	if err := binary.Read(io.NewSectionReader(file, footerEnd, arrowTrailerBytes), binary.LittleEndian, &length); err != nil {
		return err
	}
	footerBytes := int64(length)
	footer, err := readDeclaredBytes(io.NewSectionReader(file, footerEnd-footerBytes, footerBytes), footerBytes, min(footerEnd, maxMetadataBytes))
	if err != nil {
		return fmt.Errorf("read the footer: %w", err)
	}
	blocks, err := arrowstream.VerifyFooter(footer)
	if err != nil {
		return err
	}
	remainingBytes, lastOffset := file.Size(), int64(0)
	for _, block := range blocks {
		lastOffset = max(lastOffset, block.Offset)
		remainingBytes -= block.MetadataBytes
		if remainingBytes < 0 {
			return fmt.Errorf("the footer lists more metadata than the %d bytes of the file", file.Size())
		}
		if _, _, err := readVerifiedMetadata(io.NewSectionReader(file, block.Offset, block.MetadataBytes)); err != nil {
			return fmt.Errorf("message at offset %d: %w", block.Offset, err)
		}
	}
	return checkSingleFile(file, lastOffset, "ARROW1ARROW1\x00\x00")
}
